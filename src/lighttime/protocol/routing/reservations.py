"""A node's hops of the paths that `solvers/reservations.py` has reserved for submissions."""

from lighttime.plan.model import IntArray
from lighttime.protocol.routing.interface import BASIS_SCHEDULE, Decision


class Reservation(Decision):
    """A submission may leave from `release_time`, and its reserved airtime starts at `due_time`."""

    release_time: int = 0


def load_reservations(table: IntArray | None, node: int) -> dict[tuple[int, int, int], Reservation]:
    """Return the reservations of `node` by stream, sequence number and number of earlier hops."""
    reservations: dict[tuple[int, int, int], Reservation] = {}
    rows: list[list[int]] = [] if table is None else table[:, table[0] == node].T.tolist()
    for _, stream, sequence, depth, next_hop, release_time, start, end, arrival in rows:
        reservation = Reservation(next_hop, 1, end, arrival, [])
        reservation.release_time = release_time
        reservation.due_time = start
        reservation.flush_deadline = 0
        reservation.basis = BASIS_SCHEDULE
        reservations[stream, sequence, depth] = reservation
    return reservations
