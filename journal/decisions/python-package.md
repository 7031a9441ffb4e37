# Packaging the Python client

Status: current.

- **The name.** `tessera` and `tessera-client` on PyPI belong to others, so an upgrade by name would have replaced our client. The distribution is now `tessera-kv`. Nobody has registered that, and nor have we. The module is still `tessera`.
- **The source archive** could not be built from, since it lacked `proto/`. It now carries the generated messages.
- **protobuf.** The modules that protoc writes refuse a runtime older than their compiler, so a wheel demanded the newest protobuf of the day it was built. Pinning an old `grpcio-tools` would need a C++ build on
  newer Pythons, and cutting the check out of generated code would still leave it calling private functions. So the build keeps only the descriptors, and the classes are made on import.
- **Forks.** About one in 60 workers that inherited a client hung past its timeout. The client now compares process ids before it takes any lock. Connecting anew in the child would have hidden the mistake, but gRPC's own state is
  inherited too. The error is `Rejected`, or a lasting `Unknown` under a saved id, since the parent may have sent that.
- **Old addresses.** gRPC looks a name up at most every 30 s, and tries an address for 20 s. Three nodes that restarted at new addresses stopped the client for 7 to 22 s in a trial, and for 0.2 s with 1 s and 2 s, which it now uses.
- **The oldest dependencies.** With protobuf 4.25.0 and grpcio 1.71.0, 55 of 56 tests of the client passed. In the other, the client never reached a node that began to listen after its first try, with or without
  our new options. That test also hangs with grpcio 1.71.2, and passes with 1.73.1, which is now the least.
