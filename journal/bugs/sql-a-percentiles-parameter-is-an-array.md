# A percentile's parameter was taken for an array

## How it showed

`percentile_cont($1) WITHIN GROUP (ORDER BY amount)` refused `0.5` as a malformed array, if the client gave no type.

## Cause

A percentile is a function of the array of its values, and an argument without a type was taken to be like that one.

## Fix

Such an argument is a `double precision`, unless it is a literal that spells an array.

## Test

`sql/percentile_parameters.slt`.

## Cost

An array in a parameter needs its type or a cast, as in PostgreSQL.
