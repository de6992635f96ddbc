# rsyslog dropped its batches after a 401 or a 413

- **Found by** an independent model's test of clients and connectors, with the real rsyslog.
- **Symptom.** While its key was expired, it lost 100 of 101 lines. It lost 48 of 50 long lines that a pipeline enlarged past the memory share.
- **Cause.** Only transient errors failed the transfer, and rsyslog drops a batch after any complete response.
- **Fix.** So do 401, 403, 413 and 500. rsyslog then repeats the batch line by line, which ends a 413.
- **Variant,** found by a later independent test: a node that began to require TLS answered 400, which lost 100 of 101 lines. That refusal and a coordinator's now fail the transfer too.
- **Limit.** A new key needs a restart of rsyslog, which saves its queue but loses the batches in progress, as in any long outage. So the first case, with only 100 lines, still loses them. The second stores all 50.
- **Cost.** A wrong key stops rsyslog's queue until it is replaced. A client with rsyslog's headers and no prefix gets a closed connection instead of those statuses.
- **Tests.** `fails_the_transfer_of_rsyslog_without_a_usable_key`, and the API's test of TLS.
