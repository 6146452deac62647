// How many commits a SQLite file has confirmed, kept in a small file beside it.
//
// SQLite takes a corrupt frame for the end of its log, and drops the commits from there on with no error.
// This count shows that they existed. It is written only after their flush, so a crash or a loss of power can
// leave it too low, or unreadable, but never too high.
#pragma once

#include <cstdint>
#include <filesystem>

namespace touchline::store {

/// 0 if the file is missing or is not intact.
std::uint64_t read_commit_count(const std::filesystem::path& path);

/// Starts the write, and does not wait for the disk. A failure is only logged, since the commits are safe.
void write_commit_count(const std::filesystem::path& path, std::uint64_t count);

}  // namespace touchline::store
