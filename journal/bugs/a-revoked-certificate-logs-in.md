# Revoked certificates logged in

Found by a tester who compared the release with what it relies on: outside-1, -2, -5 and -6 of 0.6.

## How it showed

- A new list was appended to `--ssl-crl-file`. The node reloaded it, and the certificate that it revoked still logged in.
- `--ssl-ca-file` had a root and its intermediate. The root revoked the intermediate, whose clients still logged in.
- A refused certificate left no line in the log, and a list of version 1 was refused as "ParseError".

## Cause

webpki goes by the first list with the issuer's name. Of a trust anchor it checks only the name and the key, and every certificate of the file was made one. So an expired authority admitted its clients too.

## Fix

`certs/client_verifier.rs`. Lists are given newest first. Only the topmost authorities are anchors, and only while they are in date. The others are added to each client's chain, where webpki checks them.
A refusal's reason is logged once in 10 s, and an expired list as it is read. There is no metric or alert yet for a list that is about to expire.

A tester of that fix found that a second key under the same name then locked out the first key's clients, since the newest list was not theirs (tenants-3). A chain is now tried with each key's lists in front.

## Test

`logins/revocation.rs`.

## Cost

With a root and its intermediate in the file, the root now needs a list too, as the manual always said.
