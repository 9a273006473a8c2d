"""Celery's tasks, results, chords, delays and remote control, with the broker and the results in two databases."""

from celery import Celery, chord, group
from workers import JOBS, PATIENCE, SQUARES, URL, square, total, worker

app = Celery("with_celery", broker=f"{URL}/1", backend=f"{URL}/2")
square_task, total_task = app.task(square), app.task(total)

if __name__ == "__main__":
    with worker("celery", "--app", "with_celery", "worker", "--concurrency", "2"):
        assert group(square_task.s(n) for n in range(JOBS))().get(PATIENCE) == SQUARES
        assert chord(square_task.s(n) for n in range(JOBS))(total_task.s()).get(PATIENCE) == sum(SQUARES)
        assert square_task.apply_async((7,), countdown=0.2, priority=5).get(PATIENCE) == 49
        assert isinstance(square_task.delay("text").get(PATIENCE, propagate=False), TypeError)
        assert len(app.control.ping(timeout=PATIENCE, limit=1)) == 1
