-- Adds ARGV[1] milliseconds to every expiry time. ARGV[2] is a JSON object with the current name of each command, and
-- ARGV[3] one that tells for each database whether its hashes have fields that expire.
local shift, names, databases = tonumber(ARGV[1]), cjson.decode(ARGV[2]), cjson.decode(ARGV[3])

-- Returns false for no expiry, and for a time that a Lua number cannot hold.
local function shift_time(time)
  return time > 0 and time < 2 ^ 53 and string.format('%d', math.max(time + shift, 1))
end

local function shift_key(key, has_expiring_fields)
  local key_time = shift_time(redis.call(names.PEXPIRETIME, key))
  if key_time then redis.call(names.PEXPIREAT, key, key_time) end
  if not has_expiring_fields or redis.call(names.TYPE, key).ok ~= 'hash' then return key_time end
  for _, field in ipairs(redis.call(names.HKEYS, key)) do
    local field_time = shift_time(redis.call(names.HPEXPIRETIME, key, 'FIELDS', 1, field)[1])
    if field_time then redis.call(names.HPEXPIREAT, key, field_time, 'FIELDS', 1, field) end
  end
  return true
end

for index, has_expiring_fields in pairs(databases) do
  redis.call(names.SELECT, index)
  local cursor, is_shifted = '0', {} -- a scan can return a key twice
  repeat
    local page = redis.call(names.SCAN, cursor, 'COUNT', 1000)
    cursor = page[1]
    for _, key in ipairs(page[2]) do
      if not is_shifted[key] and shift_key(key, has_expiring_fields) then is_shifted[key] = true end
    end
  until cursor == '0'
end
