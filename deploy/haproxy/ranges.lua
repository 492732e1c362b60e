-- Names the listener that keeps a key's range in memory. Each thread has its own copy of the table,
-- which listeners work out. It is only a hint: any listener can answer any read.

local PERIOD_SECONDS = 3
local SOCKET = "unix@" .. (os.getenv("PROXY_NAME") or "quarry-meta") .. "-listeners.sock"
local SECRET = os.getenv("PROXY_SECRET") or "none"

-- Each range's start, in ascending order, and the ids of its owners. A hot range has several.
local starts, owners, etag = {}, {}, "none"

local function byte(digits)
  return string.char(tonumber(digits, 16))
end

local function parse(text)
  local new_starts, new_owners = {}, {}
  for start, ids in text:gmatch("(%x*)([^\n]+)\n") do
    local list = {}
    for id in ids:gmatch("%S+") do
      list[#list + 1] = id
    end
    -- A zero byte ends the bucket's name. HAProxy writes "!" there, which sorts in the same way.
    new_starts[#new_starts + 1] = start:gsub("..", byte):gsub("\0", "!", 1)
    new_owners[#new_owners + 1] = list
    if #new_owners % 64 == 0 then
      core.yield()
    end
  end
  return new_starts, new_owners
end

-- After any failure the last table stays in use. In HAProxy 2.6, core.tcp would wait out its time
-- limit after each full buffer.
local function refresh()
  local reply = core.httpclient():get{
    url = "http://localhost/", dst = SOCKET, timeout = 10000,
    headers = {["x-quarry-key-ranges"] = {SECRET}, ["if-none-match"] = {etag}},
  }
  local body = reply.body or ""
  if reply.status == 200 and tonumber(reply.headers["content-length"][0]) == #body then
    starts, owners = parse(body)
    etag = reply.headers.etag[0]
  end
end

core.register_task(function()
  while true do
    pcall(refresh)
    core.sleep(PERIOD_SECONDS)
  end
end)

-- Takes a bucket, "!" and a key. Gives nothing while the cluster does not route.
core.register_converters("owner", function(position)
  local low, high = 1, #starts
  if high == 0 then
    return ""
  end
  while low < high do
    local middle = (low + high + 1) // 2
    if starts[middle] <= position then
      low = middle
    else
      high = middle - 1
    end
  end
  local ids = owners[low]
  return ids[math.random(#ids)]
end)
