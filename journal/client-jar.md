# One jar for the client

Spark 3.5.6, 4.0.1 and 4.1.0 put their own Netty and protobuf first on the class path, and the client failed in all three.

| Option | Verdict |
|---|---|
| Tell users to set `userClassPathFirst` | Leaves the default broken |
| Build on the oldest Netty and protobuf that Spark has | Ties us to one host's versions, and the next host differs |
| Rename both in the whole product | One class path for everything, but nodes would run other bytes than the tests do, and Netty's native library would need renaming |
| Rename both in the users' jar only | Built. The others were rejected on paper |

The wire classes, such as `ErrorCode` and `ChangeEntry`, are documented API and keep their names, so they exist twice: over the renamed
protobuf and over the plain one. Users compile against `cli/target/lib/*`, so the plain pair lives in `lib/internal`, which the script puts first.
Nodes thus load exactly the classes that they did before, and the main job cannot have changed.

`ByteString` stays in the API under its new name. Replacing it with `byte[]` would copy on every read, and the wire classes would still return it.

The jar is 5.4 MB. `.ci/spark` checks that it holds nothing outside `quarry/`, and runs `examples/spark` over TLS in each version.
