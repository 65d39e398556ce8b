SELECT balance AS balance FROM pools WHERE pool_id = 1 \gset
