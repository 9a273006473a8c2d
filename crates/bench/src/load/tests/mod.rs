mod planted;
mod redis;
