#pragma once

#include <string>
#include <string_view>

namespace tariff {

// Warns on standard error, but says the same thing at most every ten seconds, and little in all. Peers and
// callers can cause these lines, so they must not be able to flood the log or forge a line in it.
void WarnRarely(const std::string& text);

// Logs one of a library's rare events, leaving its user's own spdlog alone.
void Inform(const std::string& text);

// Sends spdlog's output to standard error from this level up. Logging never blocks: while the reader is
// stalled or the disk is full, lines are lost and counted.
void SetUpLog(std::string_view level);
size_t LostLogLines();
// Waits a moment for the log to be written, as happens at exit anyway.
void FlushLog();

// Writes a line to standard output, after what has been logged so far. It does not block either.
void Print(std::string line);

}  // namespace tariff
