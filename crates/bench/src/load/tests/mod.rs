mod failover;
mod planted;
mod redis;
