-- A new slot pauses the expiry of published tables.
SELECT shardline_resume_expiry('wallet_entries'), shardline_resume_expiry('fare_ledger');
