CREATE INDEX by_kind ON accounts (kind);
