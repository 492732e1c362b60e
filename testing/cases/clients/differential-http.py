#!/usr/bin/env python3
"""The same random JSON and S3 requests, on keep-alive connections, to four voter/listener pairs of 0.4.0 and HEAD."""
import sys, random, re, collections
from pathlib import Path
sys.path.insert(0, "testing/cases/retries")
import mixed, rig
from mixed import *
from urllib.parse import quote
links = {}
def request(port, method, path, body, headers):
    link = links.setdefault(port, http.client.HTTPConnection("127.0.0.1", port, timeout=30))
    try:
        link.request(method, path, body, headers); r = link.getresponse(); t = r.read().decode(errors="replace")
        return r.status, t, {k.lower(): v for k, v in r.getheaders() if k.lower() not in ("date","last-modified","x-amz-request-id","x-quarry-index","content-length")}
    except Exception as e:
        link.close(); return 0, repr(e), {}
mixed.request = request
def norm(a):
    code, t, h = a
    if code >= 400:
        m = re.search(r'"error":"(\w+)"|<Code>(\w+)', t); return code, m and (m[1] or m[2])
    t = re.sub(r'"(index|version|modifiedMs|createdMs|placedMs|id|uploadId)":"?[\w-]+"?', r'\1', t)
    return code, re.sub(r'<LastModified>[^<]*', '', t), sorted(h.items())
cs, ls = [], {}
try:
    for n, (name, v, l) in enumerate([("old",OLD,OLD),("new",NEW,NEW),("oldleader",OLD,NEW),("oldlistener",NEW,OLD)]):
        rig.BASE = 29000 + 50*n; c = Cluster(); cs.append(c); c.create(1, on(v)); ls[name] = on(l)(c.listener("listener")).start(); c.settle()
        for b, cb in ("two", False), ("cnt", True), ("cnu", True):
            print(keyed(ls[name], None, "create-bucket", bucket=b, countBlobs=cb)[0], end=" ")
    R = random.Random(int(sys.argv[1])); seen = collections.Counter(); codes = collections.Counter(); b64 = lambda b: base64.b64encode(b).decode()
    end = time.time() + 70; rnd = 0
    while time.time() < end:
        rnd += 1; K = [f"{rnd}/{x}" for x in ("a","b c","é","d/")]; hist = []
        bodies = [b"", b"x", b"y"*R.randrange(4000)]; ET = [hashlib.md5(b).hexdigest() for b in bodies]
        opt = lambda p, **k: k if R.random() < p else {}
        def op():
            o = R.choice("put put put delete rename copy patch check".split()); f = {"key": R.choice(K)}
            if o == "put":
                i = R.randrange(3); f |= dict(size=len(bodies[i]), etag=ET[i]) | R.choice([{}, {"body": b64(bodies[i])}, {"location": b64(R.randbytes(8))}]) | opt(.2, attributes="YQ==") | opt(.2, modifiedMs=R.choice([0, 5000, 1700000000000])) | opt(.2, userMetadata={"a":"é", ":expires":"x"}) | opt(.1, ifAbsent=True) | opt(.1, storageClass="GLACIER")
            if o in ("rename","copy"): f |= dict(to=R.choice(K)) | opt(.2, ifAbsent=True) | opt(.1, ifTargetMatch=R.choice(ET))
            if o == "copy": f |= opt(.2, toBucket=R.choice(["two","cnt","cnu"])) | opt(.2, contentType="a/b")
            if o == "patch": f["attributes"] = R.choice(["","Yg=="])
            return o, f | opt(.9 if o == "check" else .15, ifMatch=R.choice(ET))
        live = set(ls) - {"old"}
        for step in range(40):
            idem = str(uuid.uuid4()); x = R.random(); B = R.choice(["data"]*5+["two","cnt"])
            w = opt(.4, returnPrevious=True) | opt(.7, objectModel=True); idk = R.choice([None, idem])
            if x < .3: o, f = op(); d = (o, f | w | {"bucket": B}); go = lambda n: keyed(n, idk, d[0], **d[1])
            elif x < .42: d = ("batch", w | {"bucket": B, "ops": [{"op": o} | f | opt(.1, bucket="two") for o, f in (op() for _ in range(R.randint(1,3)))]}); go = lambda n: keyed(n, idk, d[0], **d[1])
            elif x < .52: d = ("list", dict(bucket=B, prefix=f"{rnd}/") | opt(.7, fullRecords=True) | opt(.3, delimiter="/")); go = lambda n: keyed(n, None, d[0], **d[1])
            else:
                m = R.choice("PUT PUT COPY COPY DELETE GET HEAD".split()); tag = lambda: R.choice(["*", f'"{R.choice(ET)}"', R.choice(ET), f'"{ET[0]}", "{ET[1]}"', f'W/"{ET[1]}"'])
                date = lambda: R.choice(["Thu, 01 Jan 1970 00:00:00 GMT","Thu, 01 Jan 1970 00:00:05 GMT","Fri, 1 Jan 2100 00:00:00 GMT","Fri, 01 Jan 2100 00:00:00 -0000","Mon, 01 Jan 0001 00:00:00 GMT"][:4])
                h = opt(.25, if_match=tag()); body = b""
                if m in ("PUT","COPY"): h |= opt(.2, if_none_match="*") | opt(.2, x_amz_meta_q="1") | opt(.2, content_type="t/x") | opt(.1, x_amz_storage_class="STANDARD_IA")
                if m == "PUT": body = R.choice(bodies)
                if m == "COPY": m = "PUT"; h |= dict(x_amz_copy_source="data/"+quote(R.choice(K))) | opt(.3, x_amz_metadata_directive="REPLACE") | opt(.15, x_amz_copy_source_if_match=tag()) | opt(.15, x_amz_copy_source_if_none_match=tag()) | opt(.15, x_amz_copy_source_if_modified_since=date()) | opt(.15, x_amz_copy_source_if_unmodified_since=date())
                if m in ("GET","HEAD"): h |= opt(.2, if_none_match=tag()) | opt(.2, if_modified_since=date()) | opt(.2, if_unmodified_since=date()) | opt(.2, range="bytes=0-0")
                d = (m, quote(R.choice(K)), len(body), h); go = lambda n: s3(n, m, d[1], body, call=idem, **h)
            ref = norm(go(ls["old"])); codes[ref[0]] += 1
            for name in sorted(live):
                raw = go(ls[name]); got = norm(raw)
                if got != ref:
                    kind = (name, d[0], "copy" in str(d), ref[:1+(ref[0]>=400)], got[:1+(got[0]>=400)], re.sub(r"\d+/\S*|\d", "", raw[1])[:75] if got[0] >= 400 and d[0].islower() else ""); seen[kind] += 1
                    if seen[kind] == 1: print("\nDIFF", name, d, "\n  old", str(ref)[:300], "\n  got", str(raw)[:400])
                    if got[0] < 300 or ref[0] < 300: live.discard(name)
    print(codes); [print(v, k) for k, v in seen.items()]
finally:
    for c in cs: c.close()
