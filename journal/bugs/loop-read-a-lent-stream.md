# The loop read a stream that a write thread had

ThreadSanitizer failed one CI run, in `http2_shuffle`, on code that had passed the run before. A handler asked whether its client had gone, which read the stream's `hung_up` while a write thread stored to it.

In HTTP/1.1 a connection that is lent to a write thread has no unanswered request, so nobody asks. In HTTP/2 one stream waits while another is written. The shuffled test asked only now and then, and most
such reads were ordered by chance, through the socket. A test that asks on every turn of the loop showed the race in five runs of five.

| Option | Result |
|---|---|
| Have the write thread store only the flags that it changes | It hides this report, but a TLS failure on that thread still sets `ended`, which the same question reads. |
| Make the flags atomic | The rule that one thread has a stream at a time would have exceptions. |
| **Answer from what the loop knows:** whether the client had closed when the loan began, and the events kept since | No report in five runs. It also sees a hang-up during the loan, which the old answer missed until the loan ended. |

Three places began a loan, each in its own way. Only HTTP/2's took the connection off the list of standbys, so an HTTP/1.1 standby with queued bytes could have been closed under a write thread.
That was found by reading, and never seen. All three now call `begin_loan()`.
