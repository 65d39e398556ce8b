# The examples' payment made and destroyed money

Found by a tester of drivers, drivers-6 of 0.7. It was a lead in 0.6.

**How it showed.** `pay_once` answered "paid" for a payer or a payee that does not exist, and the purses' total changed.

**Cause.** It did not test `FOUND` after its updates. Two siblings turned up: a price of 0.005 was rounded up for the payee and away for the payer, and `NaN` passed both checks.

**Fix.** A missing purse is a stored refusal, and not an error, since an earlier try could find the purse later. The price is rounded once, and the table refuses `NaN`.
The manual's functions, the payments service and the `wallet` workload test their counts or have foreign keys.
The workloads `moving-hot-row` and `counter` do neither. They are left as they were measured, since their scripts draw only the ids that they have loaded.

**Test.** `the_examples_payment_neither_makes_nor_destroys_money`.

**Cost.** Not measured. The payment now needs its updates' counts.
