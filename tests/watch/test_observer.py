import time

from lighttime.cluster.launch.status import poll_run
from lighttime.plan.constants import SECOND
from lighttime.watch import observer
from tests.support.cluster import Testbed, wait_until
from tests.support.paced_cluster import Cluster


def test_slow_status_poll_makes_no_node_silent(tmp_path, monkeypatch):
    def poll_slowly(directory):
        time.sleep(observer.SILENCE_TIMEOUT / SECOND + 1)
        return poll_run(directory)

    with Testbed(tmp_path) as testbed:
        Cluster(testbed).start_run("")
        run_observer = observer.Observer(tmp_path / "run")
        wait_until(lambda: len(run_observer.observe_run().samples) == 2, "both nodes have samples")
        monkeypatch.setattr(observer, "poll_run", poll_slowly)
        assert len(run_observer.observe_run().samples) == 2
