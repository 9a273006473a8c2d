//! A headless Chromium, driven by its DevTools protocol. `CHROMIUM` names another program.

use std::io::{BufRead, BufReader, Write};
use std::process::{Child, ChildStdout, Command, Stdio};

use serde_json::{Value, json};
use tempfile::TempDir;

const FLAGS: &str = "--headless --remote-debugging-pipe --disable-gpu --disable-quic \
    --no-first-run --disable-background-networking --disable-component-update --disable-sync";

pub(crate) struct Browser {
    child: Child,
    replies: BufReader<ChildStdout>,
    /// Names the page. Null until there is one.
    session: Value,
    calls: u64,
    _profile: TempDir,
}

impl Browser {
    pub(crate) fn open(url: &str) -> Self {
        let profile = TempDir::new().unwrap();
        // The protocol's pipes are descriptors 3 and 4.
        let mut child = Command::new("sh")
            .args(["-c", r#"exec "${CHROMIUM:-chromium}" "$@" 3<&0 4>&1 >/dev/null"#, "sh"])
            .args(FLAGS.split_whitespace())
            .args(rustix::process::geteuid().is_root().then_some("--no-sandbox"))
            .arg(format!("--user-data-dir={}", profile.path().display()))
            .stdin(Stdio::piped())
            .stdout(Stdio::piped())
            .stderr(Stdio::null())
            .spawn()
            .unwrap();
        let replies = BufReader::new(child.stdout.take().unwrap());
        let mut this = Self { child, replies, session: Value::Null, calls: 0, _profile: profile };
        let page = this.call("Target.createTarget", json!({ "url": "about:blank" }));
        let attach = json!({ "targetId": page["result"]["targetId"], "flatten": true });
        this.session = this.call("Target.attachToTarget", attach)["result"]["sessionId"].take();
        this.call("Page.navigate", json!({ "url": url }));
        this
    }

    /// A JavaScript expression's value. Null if it throws.
    pub(crate) fn evaluate(&mut self, expression: &str) -> Value {
        let params = json!({ "expression": expression, "returnByValue": true });
        self.call("Runtime.evaluate", params)["result"]["result"]["value"].take()
    }

    /// The text of the element with this id, if it is shown.
    pub(crate) fn text(&mut self, id: &str) -> String {
        let text =
            self.evaluate(&format!("document.querySelector('#{id}:not([hidden])').innerText"));
        text.as_str().unwrap_or_default().to_owned()
    }

    fn call(&mut self, method: &str, params: Value) -> Value {
        self.calls += 1;
        let mut request = json!({ "id": self.calls, "method": method, "params": params });
        if !self.session.is_null() {
            request["sessionId"] = self.session.clone();
        }
        write!(self.child.stdin.as_ref().unwrap(), "{request}\0").expect("Chromium is running");
        loop {
            let mut bytes = Vec::new();
            self.replies.read_until(0, &mut bytes).unwrap();
            assert_eq!(bytes.pop(), Some(0), "Chromium has gone, or is not installed");
            let reply: Value = serde_json::from_slice(&bytes).unwrap();
            if reply["id"] == self.calls {
                return reply;
            }
        }
    }
}

impl Drop for Browser {
    fn drop(&mut self) {
        // It leaves when its pipe closes, which `wait` sees to.
        let _ = self.child.wait();
    }
}
