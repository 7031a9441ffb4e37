#!/usr/bin/env python3
"""A service captures a hold with `read_then_write` under a saved id, and repeats the call. Its function first takes the order
out of the service's own table, which fails the second time: in Rust with an `unwrap` before the closure's `async` block, and
in Java with an `Error`, such as Kotlin's `TODO()` throws. Then it makes such a call under a fresh id.

What must happen: "If anything has run under the id, the receipt is a replay of that, whatever your function does now.
Otherwise an exception from your function cancels the id" (docs/guide.md, After a timeout; promises 34 and 96).

What happens: the failure is passed on for the paid capture, and the fresh id stays open.

Cause: `try_once` (optimistic.rs) calls `decide` outside `catch_unwind`, which covers only the future that it returns.
`tryOnce` (Tries.java) catches only `Exception` and `AssertionError`.

CONTROL=1 fails inside the `async` block, and with a RuntimeException. It needs clients/java/target/lib.
"""

import subprocess

from scene import CONTROL, FOLDER, Cluster, end, repo, rust_program

RUST = """use tessera_client::{Client, RequestId, Transaction};

#[tokio::main(flavor = "current_thread")]
async fn main() {
    let words: Vec<_> = std::env::args().collect();
    let (client, is_early) = (Client::connect([&words[1]]).await.unwrap(), words[2] == "early");
    let (paid, fresh) = (RequestId::new("hold"), RequestId::new("hold"));
    for (id, order) in [(&paid, Some(30)), (&paid, None), (&fresh, None)] {
        let (client, id) = (client.clone(), id.clone());
        let decide = move |reads: tessera_client::Reads| {
            let early = is_early.then(|| order.unwrap());
            async move {
                reads.get("hold").await?;
                Ok(Transaction::new().delete("hold").add("shop", early.or(order).unwrap()))
            }
        };
        let ending = tokio::spawn(async move { client.read_then_write_as(id, decide).await }).await;
        println!("{}", ending.map_or("failed".into(), |it| it.unwrap().is_committed().to_string()));
    }
    println!("{}", if client.peek(&fresh).await.unwrap().is_some() { "cancelled" } else { "open" });
}
"""
JAVA = """import tessera.*;

public class Capture {
  public static void main(String[] words) {
    Client client = Client.connect(words[0]);
    RequestId paid = RequestId.create("hold"), fresh = RequestId.create("hold");
    for (int call = 0; call < 3; call++) {
      boolean hasOrder = call == 0;
      try {
        System.out.println(client.readThenWrite(call < 2 ? paid : fresh, reads -> {
          reads.get("hold");
          if (hasOrder) return new Transaction().delete("hold").add("shop", 30);
          if (words[1].equals("early")) throw new Error("no order");
          throw new RuntimeException("no order");
        }).isCommitted());
      } catch (Throwable failure) {
        System.out.println("failed");
      }
    }
    System.out.println(client.peek(fresh).isPresent() ? "cancelled" : "open");
  }
}
"""
(FOLDER / "Capture.java").write_text(JAVA)
programs = {
    "Rust": [rust_program("application", RUST)],
    "Java": ["java", "-cp", f"{repo()}/clients/java/target/lib/*", FOLDER / "Capture.java"],
}
cluster, answers = Cluster(), {}
for name, program in programs.items():
    words = [*program, cluster.addresses, "late" if CONTROL else "early"]
    answers[name] = subprocess.run(words, capture_output=True, text=True, check=True).stdout.split()
print(answers)
cluster.tessera("get", "shop").strip() == "60" or end(2, "a capture did not commit")
failed = [name for name, told in answers.items() if told != ["true", "true", "failed", "cancelled"]]
end(1, f"no replay, or no cancelled id, in {failed}") if failed else end(0, "both replayed and cancelled")
