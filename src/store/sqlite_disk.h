// The real disk: one SQLite file, worked by a thread of its own.
// A corrupt file is renamed to NAME.damaged, and what is intact in it is copied to a new one.
#pragma once

#include <filesystem>
#include <memory>

#include "io/loop.h"
#include "store/disk.h"

namespace touchline::store {

/// Never throws: a file that cannot be opened fails each operation, with the cause, until it can.
std::unique_ptr<disk> make_sqlite_disk(io::loop& owner, std::filesystem::path file);

}  // namespace touchline::store
