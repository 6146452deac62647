// One SQLite file of checksummed values. Every call blocks, and throws file_error if it fails.
#pragma once

#include <cstdint>
#include <filesystem>
#include <memory>
#include <optional>
#include <span>
#include <stdexcept>
#include <string_view>
#include <vector>

#include "store/disk.h"

struct sqlite3;
struct sqlite3_stmt;

namespace touchline::store {

struct file_error : std::runtime_error {
  file_error(const std::string& cause, bool is_corrupt) : std::runtime_error(cause), corrupt(is_corrupt) {}
  bool corrupt;
};

class sqlite_file {
 public:
  /// Creates the file if need be, and locks it against other processes.
  explicit sqlite_file(const std::filesystem::path& path);
  /// Reads what a file held when its writer, in this process, called `freeze`.
  struct as_frozen {};
  sqlite_file(const std::filesystem::path& path, as_frozen /*tag*/);

  /// Until `thaw`, or until the file is closed, commits go only to its log.
  void freeze();
  void thaw();

  /// Returns `commits()`. After a failure, close the file: that is what undoes the part already applied.
  std::uint64_t commit(std::span<const edit> edits);
  /// How many calls of `commit` it holds.
  std::uint64_t commits();
  std::vector<item> read(std::string_view prefix, fetch wanted);
  /// Reads every value, and so throws if any is corrupt.
  void verify();
  /// Whom the data belongs to. Empty if it has not been set.
  std::string owner();
  void set_owner(std::string_view label);
  bool empty();
  /// Replaces the file at `path`.
  void copy_to(const std::filesystem::path& path);
  /// Copies whatever is still intact, and never fails on account of this file. It adds `damage_key` unless
  /// the copy has the same owner and exactly the rows of the last commit, and that is at least the
  /// `confirmed` one. Returns whether it is so whole.
  bool salvage_into(sqlite_file& fresh, std::uint64_t confirmed = 0);

 private:
  struct closer {
    void operator()(sqlite3* database) const;
    void operator()(sqlite3_stmt* statement) const;
  };
  using statement = std::unique_ptr<sqlite3_stmt, closer>;

  void open(const char* name, int flags);
  int pragma(const char* sql);
  void check_schema();
  void check_index_entry(std::string_view key, std::string_view which);
  bool has_table(std::string_view name);
  void check(int code) const;
  void execute(const char* sql);
  statement prepare(const char* sql);
  void bind(const statement& query, int place, std::string_view bytes);
  bool step(const statement& query);
  /// The one value of a table, or nothing.
  std::optional<std::int64_t> number_in(std::string_view table);
  /// Runs a query that gives checksums.
  std::uint64_t sum_of(const statement& query);
  std::uint64_t digest_of_rows();
  bool was_copied_whole(sqlite_file& fresh, std::uint64_t confirmed);
  /// These two return what they add to the digest, which is the sum of all rows' checksums.
  std::uint64_t apply(const edit& change);
  std::uint64_t erase(std::string_view from, std::string_view below);

  std::unique_ptr<sqlite3, closer> database_;
  statement put_;
  statement erase_;
};

}  // namespace touchline::store
