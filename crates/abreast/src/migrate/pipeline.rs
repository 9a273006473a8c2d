//! Pipelines that fail with their first reply that does not come.
//!
//! The client library would go on to wait as long again for each of the others.

use redis::{Connection, ConnectionLike, FromRedisValue, Pipeline, RedisResult, Value};

/// As [`Pipeline::query`].
pub(super) fn query<T: FromRedisValue>(
    requests: &Pipeline,
    server: &mut Connection,
) -> RedisResult<T> {
    requests.query(&mut Impatient(server))
}

struct Impatient<'a>(&'a mut Connection);

impl ConnectionLike for Impatient<'_> {
    fn req_packed_commands(
        &mut self,
        requests: &[u8],
        skipped: usize,
        count: usize,
    ) -> RedisResult<Vec<Value>> {
        self.0.send_packed_command(requests)?;
        let replies = (0..skipped + count).map(|_| self.0.recv_response());
        Ok(replies.collect::<RedisResult<Vec<_>>>()?.split_off(skipped))
    }

    fn req_packed_command(&mut self, request: &[u8]) -> RedisResult<Value> {
        self.0.req_packed_command(request)
    }

    fn get_db(&self) -> i64 {
        self.0.get_db()
    }

    fn check_connection(&mut self) -> bool {
        self.0.check_connection()
    }

    fn is_open(&self) -> bool {
        self.0.is_open()
    }
}
