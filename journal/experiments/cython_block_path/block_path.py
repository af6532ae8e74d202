"""One block's way through LTP and the channel, reduced: size, frame, inbox, timer and ranges."""

from mypy_extensions import i64


class Timer:
    deadline: int
    heap_index: int

    def __init__(self, deadline: int) -> None:
        self.deadline = deadline
        self.heap_index = 0


class Frame(Timer):
    session: int
    ranges: list[int]

    def __init__(self, deadline: int, session: int, ranges: list[int]) -> None:
        self.deadline = deadline
        self.heap_index = 0
        self.session = session
        self.ranges = ranges


class Session(Timer):
    claimed: list[int]

    def __init__(self, deadline: int) -> None:
        self.deadline = deadline
        self.heap_index = 0
        self.claimed = []


class Scheduler:
    heap: list[Timer]

    def __init__(self) -> None:
        self.heap = []

    def insert_timer(self, timer: Timer) -> None:
        self.heap.append(timer)
        self.sift_timer(timer, len(self.heap) - 1)

    def remove_timer(self, timer: Timer) -> None:
        last: Timer = self.heap.pop()
        if last is not timer:
            self.sift_timer(last, timer.heap_index)

    def sift_timer(self, timer: Timer, index: int) -> None:
        heap: list[Timer] = self.heap
        while index:
            parent: Timer = heap[(index - 1) >> 1]
            if parent.deadline <= timer.deadline:
                break
            heap[index] = parent
            parent.heap_index, index = index, parent.heap_index
        size: int = len(heap)
        while 2 * index + 1 < size:
            child: Timer = heap[2 * index + 1]
            if 2 * index + 2 < size:
                other: Timer = heap[2 * index + 2]
                if other.deadline < child.deadline:
                    child = other
            if timer.deadline <= child.deadline:
                break
            heap[index] = child
            child.heap_index, index = index, child.heap_index
        heap[index] = timer
        timer.heap_index = index


def measure_sdnv(value: int) -> int:
    size: int = 1
    while value >= 128:
        value >>= 7
        size += 1
    return size


def run_blocks(block_count: int) -> int:
    timers: Scheduler = Scheduler()
    inbox: Scheduler = Scheduler()
    sessions: dict[int, Session] = {}
    total_size: int = 0
    index: int
    for index in range(block_count):
        now: int = index * 1_000_000_000
        number: int = 4294967296 + index
        length: int = 500 + index * 7919 % 20_000
        size: i64 = length + measure_sdnv(number) + measure_sdnv(length)
        airtime: int = size * 8_000_000_000 // 256_000
        session: Session = Session(now + 3 * airtime)
        sessions[number] = session
        timers.insert_timer(session)
        inbox.insert_timer(Frame(now + airtime, number, [0, length]))
        if index >= 64:
            frame: Frame = inbox.heap[0]  # type: ignore[assignment]
            inbox.remove_timer(frame)
            session = sessions[frame.session]
            del sessions[frame.session]
            session.claimed += frame.ranges
            end: int = session.claimed[1]
            total_size += end
            timers.remove_timer(session)
    return total_size
