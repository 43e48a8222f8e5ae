"""The worker of main.go in Python: PYTHONPATH=python/src python3 examples/scheduler/worker.py"""

import argparse

import quorate

LICENCE_COUNT = 3


def render_frame(client: quorate.Client, job: quorate.Job) -> None:
    """Complete job, or raise an error, after which the cluster gives it another attempt."""
    # A scheduler that dies between its two writes leaves its successor one frame to submit again.
    result_key = f"film/results/{job.id}"
    if client.get_key(result_key) is not None:
        job.complete_item()
        return
    with client.acquire_semaphore("film/licences", capacity=LICENCE_COUNT) as licence:
        licence.wait_until_ended(timeout=0.1)  # The rendering.
        job.complete_item(quorate.Put(result_key, job.value + b" by Python"), fences=[licence])
    print("rendered frame", job.id, "in attempt", job.attempt, flush=True)


def run_worker() -> None:
    """Render frames until the process is interrupted."""
    parser = argparse.ArgumentParser()
    parser.add_argument("-endpoints", default="127.0.0.1:2379", help="comma-separated client addresses")
    parser.add_argument("-ttl", type=int, default=10, help="seconds until the job of a dead process moves on")
    arguments = parser.parse_args()
    with quorate.Client(arguments.endpoints, ttl=arguments.ttl) as client:
        for job in client.get_queue("film/frames").iterate_jobs():
            try:
                render_frame(client, job)
            except quorate.RequestError:
                # Further jobs would get a rejection too, and use up their attempts.
                raise
            except quorate.QuorateError as error:
                print("frame", job.id, "failed:", error, flush=True)


if __name__ == "__main__":
    run_worker()
