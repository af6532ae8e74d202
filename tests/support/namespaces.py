"""Linux namespaces, which some systems deny to users other than root."""

import subprocess

import pytest


def require_user_namespaces():
    command = ["unshare", "--map-root-user", "--net", "--pid", "--fork", "--mount-proc", "true"]
    if subprocess.run(command, capture_output=True).returncode:
        pytest.skip("user namespaces are not permitted")
