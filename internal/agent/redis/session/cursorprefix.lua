local redis, server, _G, loadstring, load, getfenv = (function(tag_offset, cursor_limit, cursor_indexes, is_library)
  local function wrap_call(name)
    return function(...)
      local command = ...
      local index = type(command) == 'string' and cursor_indexes[string.upper(command)]
      if not index then return redis[name](...) end
      local arguments = {...}
      local cursor = tonumber(arguments[index])
      if cursor then
        cursor = cursor - tag_offset
        arguments[index] = string.format('%d', cursor >= 0 and cursor < cursor_limit and cursor or 0)
      end
      local reply = redis[name](unpack(arguments))
      if reply[1] and reply[1] ~= '0' then reply[1] = string.format('%d', reply[1] + tag_offset) end
      return reply
    end
  end
  local api = {call = wrap_call('call'), pcall = wrap_call('pcall')}
  function api.set_repl(...)
    redis.set_repl(...)
    redis.set_repl(redis.REPL_ALL)
  end
  local globals = {redis = api, server = api}
  globals._G = globals
  local function inherit_fields()
    if getmetatable(api) ~= nil then return end
    setmetatable(api, {__index = redis, __metatable = false})
    setmetatable(globals, {__index = _G, __metatable = false})
  end
  local function list_locals() return api, api, globals, globals.loadstring, globals.load, globals.getfenv end
  function globals.loadstring(code, name)
    local chunk, message = loadstring(code, name)
    if not chunk then return chunk, message end
    chunk, message = loadstring('local redis, server, _G, loadstring, load, getfenv = ... return function(...) ' .. code .. '\nend', name or code)
    if not chunk then return chunk, message end
    return chunk(list_locals())
  end
  function globals.load(read_part, name)
    local parts = {}
    for part in read_part do
      if part == '' then break end
      parts[#parts + 1] = part
    end
    return globals.loadstring(table.concat(parts), name or '=(load)')
  end
  function globals.getfenv(level)
    level = level or 1
    local environment = getfenv(type(level) == 'number' and level > 0 and level + 1 or level)
    return environment == _G and globals or environment
  end
  if not is_library then
    inherit_fields()
    return list_locals()
  end
  local names = {'log', 'LOG_DEBUG', 'LOG_VERBOSE', 'LOG_NOTICE', 'LOG_WARNING', 'REDIS_VERSION', 'REDIS_VERSION_NUM'}
  for index = 1, #names do api[names[index]] = redis[names[index]] end
  function api.register_function(definition, positional_callback)
    local callback = positional_callback or definition.callback
    local function run_callback(keys, arguments)
      inherit_fields()
      return callback(keys, arguments)
    end
    if positional_callback then return redis.register_function(definition, run_callback) end
    definition.callback = run_callback
    return redis.register_function(definition)
  end
  return list_locals()
end)
