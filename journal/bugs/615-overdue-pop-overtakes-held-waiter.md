# B615: a pop that is 1 s past its timeout overtakes a waiter that is held up

Found by a review of the edits to tests and promises. It is mended. It was the price of [B509](509-reserved-destination-stalls-queue.md)'s fix.

## How it showed

A worker waited in `BLMOVE jobs working`, and a slow script had reserved `working`. A later `BLPOP jobs 0.1` got the first job, and the worker the second.

## Cause

The earlier waiter cannot write until the script ends. The later one has to be answered by 1 s past its timeout, and the list is not empty.

## Fix

The later pop gets `-TRYAGAIN`, and takes nothing. Its last look keeps its place in the order of arrival, so it still takes an element that no earlier waiter is owed, and still answers nil if there is none.
The price is an error where there was an element. That takes a waiter which has been held up for over 1 s, and a full disk already gives a pop the same code.

Each other answer breaks a promise, and does more harm. These were worked out, and not built:

| the node could | but then |
| --- | --- |
| answer nil | A full list is said to be empty, which is B509. |
| have the pop wait for the script | One client's script holds a queue that it never touches, for up to 30 s past every timeout. B509's test forbids that. |
| refuse the earlier waiter | Workers end at errors that they do not expect (B428). |

A fourth was built: a waiter's turn passes a reservation, and the script runs again. Both this bug's script and B509's then passed.
But one worker that took five jobs a second spoiled every run. A script of 1 s got `-TRYAGAIN` after 8 s, where it now ends after 2 s. So it could never run beside a busy queue, and the attempt was dropped.
Letting waiters spoil only one run would only put the overtaking off to the next.

## Test

`tests/bugs/queues/overdue_pop_overtakes_held_waiter.py`, which fails on the build before.
