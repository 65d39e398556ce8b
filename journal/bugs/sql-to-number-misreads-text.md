# `to_number` misread text that did not fit its template

## How it showed

`to_number('-0.5', 'D990')` was not PostgreSQL's 0.5.

## Cause

A sign was taken before the point as before a digit, and signs, commas and surplus digits had rules of their own.

## Fix

Each piece now takes what it takes in PostgreSQL. Over 3,300 random pairs of text and template gave the same value or SQLSTATE as version 15.

## Test

`sql/kept_types.slt`.

## Cost

As there, a template with `FM` no longer reads commas: `to_number('1,234', 'FM9,999')` is 123.
