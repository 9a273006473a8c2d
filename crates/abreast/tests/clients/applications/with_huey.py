"""Huey's tasks, priorities and results."""

from huey import PriorityRedisHuey
from workers import JOBS, PATIENCE, SQUARES, URL, square, worker

huey = PriorityRedisHuey(url=URL)
task = huey.task()(square)

if __name__ == "__main__":
    with worker("huey.bin.huey_consumer", "with_huey.huey", "--workers", "2"):
        results = [task(number, priority=number % 3) for number in range(JOBS)]
        assert [result.get(blocking=True, timeout=PATIENCE) for result in results] == SQUARES
