-- mixed.lua SEED ROUNDS works the interpreter's calls, tables, strings and collector, and prints a sum a round.
local state = tonumber(arg[1])

local function random(n)
	state = state * 6364136223846793005 + 1442695040888963407
	return (state >> 33) % n
end

local function fibonacci(n) return n < 2 and n or fibonacci(n - 1) + fibonacci(n - 2) end
local function tree(depth) return depth == 0 and {} or {tree(depth - 1), tree(depth - 1)} end
local function size(t) return t[1] and 1 + size(t[1]) + size(t[2]) or 1 end

for _ = 1, tonumber(arg[2]) do
	local words, counts = {}, {}
	for i = 1, 20000 do
		local word = string.format("%x", random(5000))
		words[i], counts[word] = word, (counts[word] or 0) + 1
	end
	table.sort(words)
	local _, pairs_found = table.concat(words, " "):gsub("(%a)%1", "%1")
	print(fibonacci(27) + size(tree(15)) + pairs_found + counts[words[1]])
end
