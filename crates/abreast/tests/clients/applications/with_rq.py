"""RQ's jobs, dependencies, failures and results, which it keeps in streams."""

from redis import Redis
from rq import Queue, Worker
from workers import JOBS, PATIENCE, SQUARES, URL, square, worker

connection = Redis.from_url(URL)
queue = Queue(connection=connection)
jobs = [queue.enqueue(square, number) for number in range(JOBS)]
failing = queue.enqueue(square, "text")
with worker("rq.cli", "worker", "--url", URL, "--with-scheduler"):
    assert [job.latest_result(timeout=PATIENCE).return_value for job in jobs] == SQUARES
    assert "TypeError" in failing.latest_result(timeout=PATIENCE).exc_string
    dependent = queue.enqueue(square, 7, depends_on=queue.enqueue(square, 1))
    assert dependent.latest_result(timeout=PATIENCE).return_value == 49
    assert queue.failed_job_registry.get_job_ids() == [failing.id]
    assert Worker.count(connection=connection) == 1
