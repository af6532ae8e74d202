"""The replays from which `setup.py` records a profile for the C compiler."""

from lighttime.emulator.in_process import Simulation
from lighttime.plan.constants import HOUR
from lighttime.scenario.generators.halcyon import generate_halcyon
from lighttime.scenario.generators.stress import generate_stress
from lighttime.scenario.resolve import build_run_config


def run_workload() -> None:
    """Replay large blocks over long delays, small ones among many nodes, and real payloads."""
    halcyon, stress = generate_halcyon(days=1), generate_stress(nodes=120, days=0.25)
    for run_config, end in [
        (build_run_config(halcyon, payload_mode="virtual"), 30 * HOUR),
        (build_run_config(stress, payload_mode="virtual"), 6 * HOUR),
        (build_run_config(stress, payload_mode="real"), HOUR // 2),
    ]:
        simulation = Simulation(run_config)
        simulation.run_until(end)
        simulation.close()


if __name__ == "__main__":
    run_workload()
