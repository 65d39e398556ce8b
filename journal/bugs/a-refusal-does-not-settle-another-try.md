# The example clients reported a refusal, and the payment was then made

Found by a tester of clients, clients-5 and clients-6 of 0.6.

## How it showed

`routing.py` sent a payment to a paused node, and then to another, which found the purse empty. After a top-up the first node woke, and paid. The examples also gave up at `57P01` and `57P03`.

## Cause

A refusal stored nothing, so it said nothing of the other tries. Every example that resends after a lost connection had the same hole.

## Options

- **Have each client call a refusal after doubt "unknown".** That is seven copies of a rule, and the rider never gets an answer.
- **Commit the request id with its refusal.** Every try then gives the same answer, whatever the client. This was chosen.

## Fix

`pay_once` keeps a table of refusals, and answers `refused`. The manual says so where it advises resending. Every example retries `57P01` and `57P03`.

## Test

`a_payment_that_the_examples_refuse_is_never_paid`, and `the_examples_go_on_to_another_node_in_a_planned_restart`.

## Cost

The example's payment reads one more key in the request's partition, and has an exception handler.
