"""Writers that use the whole object model over JSON, and record the effect and index of each acknowledged write."""
import base64, collections, gzip, json, random, threading, time, uuid

FIELDS = "size", "etag", "modifiedMs", "location", "body", "attributes", "contentType", "userMetadata", "storageClass", "parts"


def b64(text):
    return base64.b64encode(text.encode()).decode()


def blobs(record):
    return {record["location"]} if "location" in record else {part[3] for part in record.get("parts", ())}


class Caller:
    """Repeats each call under one id until it has an answer. A refusal gives None."""

    def __init__(self, site, holder):
        self.site, self.holder, self.codes = site, holder, collections.Counter()

    def call(self, operation, **body):
        headers = {"Idempotency-Key": str(uuid.uuid4())}
        while True:
            node = random.choice(self.site.voters + self.site.listeners)
            code, reply = node.http("POST", "/v1/" + operation, body, self.site.token(self.holder), 2, headers)
            if code not in (0, 503, 504):
                self.codes[operation, reply.get("error", "ok")] += 1
                return reply if code == 200 else None
            time.sleep(0.05)


class Writer(threading.Thread, Caller):
    """The only writer of two buckets."""

    def __init__(self, site, name, holder, counted, seed):
        super().__init__(daemon=True)
        Caller.__init__(self, site, holder)
        self.counted, self.random = counted, random.Random(f"{seed} {name}")
        self.buckets = [f"{name}-a", f"{name}-b"]
        self.objects, self.log, self.going = {}, [], True
        for bucket in self.buckets:
            self.call("create-bucket", bucket=bucket, countBlobs=counted)

    def name_one(self):
        return self.random.choice(self.buckets), self.random.choice(["k", " é\"\n", "d/😀"]) + str(self.random.randrange(25))

    def record(self):
        draw, tag = self.random.random, uuid.uuid4().hex
        record = {"size": 32, "etag": tag} | ({"body": b64(tag)} if draw() < 0.3 else {"location": b64(tag)})
        extras = {"attributes": b64("a" + tag), "contentType": "text/plain", "userMetadata": {"job": tag, "e": ""}, "storageClass": "GLACIER"}
        return record | {field: value for field, value in extras.items() if draw() < 0.3}

    def plan(self):
        kind = self.random.choice(["put"] * 3 + ["delete", "delete", "rename", "copy", "copy", "patch"])
        (bucket, key), (to_bucket, to) = self.name_one(), self.name_one()
        return {"op": kind, "bucket": bucket, "key": key} | {
            "put": self.record(), "delete": {}, "rename": {"to": to, "keepModified": self.random.random() < 0.5},
            "copy": {"to": to, "toBucket": to_bucket}, "patch": {"attributes": b64(uuid.uuid4().hex)}}[kind]

    def note(self, index, name, record, kind):
        self.log.append((index, name, self.objects.pop(name, None), record, kind))
        if record:
            self.objects[name] = record

    def apply(self, op, reply):
        kind, name, index = op["op"], (op["bucket"], op["key"]), reply["index"]
        old, now = self.objects.get(name), {"modifiedMs": reply.get("modifiedMs")}
        if kind in ("delete", "rename"):
            self.note(index, name, None, kind)
        if kind == "put":
            self.note(index, name, {field: op[field] for field in FIELDS if field in op} | now, kind)
        elif kind == "patch":
            self.note(index, name, old | {"attributes": op["attributes"]}, kind)
        elif kind != "delete":
            self.note(index, (op.get("toBucket", op["bucket"]), op["to"]), old if op.get("keepModified") else old | now, kind)

    def upload(self):
        bucket, key = self.name_one()
        where = {"bucket": bucket, "key": key}
        where["uploadId"] = self.call("begin-upload", **where)["uploadId"]
        parts = {}
        for number in self.random.choices([1, 2, 3, 900], k=4):
            tag = uuid.uuid4().hex
            if self.call("put-part", **where, partNumber=number, size=7, etag=tag, location=b64(tag)):
                parts[number] = (number, 7, tag, b64(tag))
        used, fate = sorted(self.random.sample(list(parts.values()), self.random.randint(1, len(parts)))), self.random.random()
        if fate < 0.2:
            self.call("abort-upload", **where)
        elif fate < 0.95 and (reply := self.call("complete-upload", **where, etag=tag + "-2", parts=[{"partNumber": p[0], "etag": p[2]} for p in used])):
            self.note(reply["index"], (bucket, key), {"size": 7 * len(used), "etag": tag + "-2", "modifiedMs": reply["modifiedMs"], "parts": used}, "put")

    def run(self):
        while self.going:
            if self.random.random() < 0.1:
                self.upload()
            elif reply := self.call("batch", bucket=self.buckets[0], ops=(ops := [self.plan() for _ in range(self.random.choice([1, 1, 2, 4]))])):
                for op in ops:
                    self.apply(op, reply)
            time.sleep(0.03)


def state_at(writers, index):
    state = {name: record for writer in writers for at, name, _, record, _ in writer.log if at <= index}
    return {name: record for name, record in state.items() if record}


def read_export(path):
    """Its index and its objects."""
    rows = [json.loads(line) for line in path.read_bytes().splitlines()]
    objects = {}
    for row in rows:
        if "key" in row:
            row["attributes"] = row.get("attributesBase64")
            row["parts"] = [(p["partNumber"], p["size"], p["etag"], p["location"]) for p in row.get("parts", ())] or None
            objects[row["bucket"], row["key"]] = {field: row[field] for field in FIELDS if row.get(field) not in (None, "STANDARD")}
    return rows[0]["index"], objects


def differences(expected, found):
    return [(name, expected.get(name), found.get(name)) for name in sorted({*expected, *found}) if expected.get(name) != found.get(name)]
