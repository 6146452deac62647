// The real disk: one SQLite file, worked by a thread of its own.
// A corrupt file is renamed to NAME.damaged, or .damaged.2 and so on, and what is intact in it is copied to a
// new one. So is a file that has fewer commits than NAME-commits says that it confirmed.
#pragma once

#include <filesystem>
#include <memory>
#include <set>

#include "io/loop.h"
#include "store/disk.h"

namespace touchline::store {

/// A file whose data is labelled otherwise is renamed to NAME.set-aside.RANDOM, and a new one is begun.
struct file_owner {
  std::string label;
  std::set<std::string> inherits;  // labels whose files it may take over; an unlabelled file's is empty
};

/// Never throws: a file that cannot be opened fails each operation, with the cause, until it can.
std::unique_ptr<disk> make_sqlite_disk(io::loop& owner, std::filesystem::path file, file_owner claim = {});

}  // namespace touchline::store
