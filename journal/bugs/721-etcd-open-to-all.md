# B721: the shipped etcd lets anybody control the cluster

## How it showed

`deploy/etcd.env` served plain HTTP with no authentication, and a node that insists on its own two secrets said nothing of it.

## Cause

Protecting etcd was left to one sentence of the manual.

## Fix

The shipped files use certificates, and a node refuses an etcd beyond loopback unless it has one, or `--insecure`. [The decision](../decisions/etcd-defaults.md) has the options that lost.

## Test

`shipped_etcd_is_open_to_all.py` runs the manual's own commands. It fails on 9608effa.
