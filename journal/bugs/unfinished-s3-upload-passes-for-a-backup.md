# An unfinished upload to S3 passes for a backup

- **Kind:** lost data
- **State:** fixed
- **Found by:** independent model-run testing of archives
- **Cases:** archive/unfinished-s3-upload-passes-for-a-backup

## How it showed

A mock server answered CompleteMultipartUpload with `200 OK` and no body, and made no object. `backup s3://...` exited with 0, and an archiver listed a base that did not exist.

## Cause

S3 sends that status before it does the work. The SDK turns an empty body into a reply whose fields are all null, and `S3Upload` took any reply for success.

## Fix

A reply that lacks its essential field is a transient failure, and the request is repeated. That covers every step of an upload, a conditional put, and a listing,
where an empty reply passed for an empty bucket. After the completion, a HEAD must show this upload's mark and the file's length.

Requiring that HEAD always would have broken a credential that may write and list backups but not read them. If the HEAD is refused, a listing must show the key.

## Cost

One more request for each backup or base. The object is not downloaded: the server has checked each part's MD5.

## Tests

`S3BucketTest`, with the real SDK.
