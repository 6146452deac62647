#include "store/sqlite_file.h"

#include <absl/strings/str_replace.h>
#include <fmt/format.h>
#include <sqlite3.h>

#include <algorithm>
#include <optional>
#include <system_error>

#include "util/bytes.h"

namespace touchline::store {
namespace {

/// Every format has the same table, and values that a reader of the one before would misread.
constexpr int format_version = 3;
constexpr std::string_view items_columns = "(key BLOB PRIMARY KEY, checksum, value)";
constexpr std::string_view owner_columns = "(label)";
constexpr std::string_view commits_columns = "(count)";
constexpr std::string_view digest_columns = "(sum)";

std::int64_t checksum(std::string_view key, std::string_view value) {
  return static_cast<std::int64_t>(util::stable_hash(value, util::stable_hash(key)));
}

std::string column(sqlite3_stmt* row, int place) {
  const auto* bytes = static_cast<const char*>(sqlite3_column_blob(row, place));
  return {bytes, bytes + sqlite3_column_bytes(row, place)};
}

/// From a row of (key, checksum, value).
std::optional<item> intact_item(sqlite3_stmt* row) {
  item found{column(row, 0), column(row, 2)};
  if (sqlite3_column_int64(row, 1) != checksum(found.key, found.value)) {
    return std::nullopt;
  }
  return found;
}

/// Sorts after every key that has the prefix. No key is this long.
std::string end_of(std::string_view prefix) {
  return std::string(prefix) + std::string(64, '\xff');
}

}  // namespace

void sqlite_file::closer::operator()(sqlite3* database) const {
  sqlite3_close(database);
}

void sqlite_file::closer::operator()(sqlite3_stmt* statement) const {
  sqlite3_finalize(statement);
}

void sqlite_file::open(const char* name, int flags) {
  sqlite3* opened = nullptr;
  const int code = sqlite3_open_v2(name, &opened, flags | SQLITE_OPEN_NOMUTEX, nullptr);
  database_.reset(opened);
  check(code);
}

// An immutable file is read with no lock, and without its log.
sqlite_file::sqlite_file(const std::filesystem::path& path, as_frozen /*tag*/) {
  const std::string escaped =
      absl::StrReplaceAll(absolute(path).string(), {{"%", "%25"}, {"?", "%3f"}, {"#", "%23"}});
  open(fmt::format("file://{}?immutable=1", escaped).c_str(), SQLITE_OPEN_READONLY | SQLITE_OPEN_URI);
}

void sqlite_file::freeze() {
  check(sqlite3_wal_checkpoint_v2(database_.get(), nullptr, SQLITE_CHECKPOINT_TRUNCATE, nullptr, nullptr));
  sqlite3_wal_autocheckpoint(database_.get(), 0);
}

void sqlite_file::thaw() {
  constexpr int sqlites_default_pages = 1000;
  sqlite3_wal_autocheckpoint(database_.get(), sqlites_default_pages);
}

sqlite_file::sqlite_file(const std::filesystem::path& path) {
  open(path.c_str(), SQLITE_OPEN_READWRITE | SQLITE_OPEN_CREATE);
  const bool writable = sqlite3_db_readonly(database_.get(), "main") == 0;
  execute(
      "PRAGMA locking_mode = EXCLUSIVE; PRAGMA page_size = 8192; PRAGMA journal_mode = WAL;"
      "PRAGMA synchronous = FULL; PRAGMA cache_size = -512; PRAGMA secure_delete = OFF;"
      "PRAGMA journal_size_limit = 16777216");

  // The header has no checksum, so the format is written twice.
  const int stored = pragma("PRAGMA user_version");
  const int copy = pragma("PRAGMA application_id");
  if (writable && sqlite3_db_readonly(database_.get(), "main") != 0) {
    throw file_error("its header forbids writing", true);
  }
  if (stored > format_version && copy > 0 && copy <= format_version) {
    throw file_error("the two copies of its format differ", true);
  }
  if (stored > format_version) {
    throw file_error(fmt::format("it has format {}, and this release reads format {}: run the newer release",
                                 stored, format_version),
                     false);
  }
  if (stored < format_version || copy != format_version) {
    execute(fmt::format("BEGIN; CREATE TABLE IF NOT EXISTS items {0};"
                        "PRAGMA user_version = {1}; PRAGMA application_id = {1}; COMMIT",
                        items_columns, format_version)
                .c_str());
  }
  check_schema();
  put_ = prepare("INSERT OR REPLACE INTO items VALUES (?1, ?2, ?3)");
  erase_ = prepare("DELETE FROM items WHERE key >= ?1 AND key < ?2 RETURNING checksum");
}

int sqlite_file::pragma(const char* sql) {
  const statement query = prepare(sql);
  return step(query) ? sqlite3_column_int(query.get(), 0) : 0;
}

/// Every known format defines its tables in the same words.
void sqlite_file::check_schema() {
  const statement query =
      prepare("SELECT sql FROM sqlite_schema WHERE name IN ('items', 'owner', 'commits', 'digest')");
  while (step(query)) {
    if (const std::string sql = column(query.get(), 0);
        !sql.ends_with(items_columns) && !sql.ends_with(owner_columns) && !sql.ends_with(commits_columns) &&
        !sql.ends_with(digest_columns)) {
      throw file_error("a table's definition has been altered", true);
    }
  }
}

bool sqlite_file::has_table(std::string_view name) {
  return step(prepare(fmt::format("SELECT 1 FROM sqlite_schema WHERE name = '{}'", name).c_str()));
}

std::uint64_t sqlite_file::commit(std::span<const edit> edits) {
  const std::uint64_t count = commits() + 1;
  const std::optional<std::int64_t> before = number_in("digest");
  std::uint64_t digest = before ? *before : digest_of_rows();
  execute("BEGIN");
  for (const edit& change : edits) {
    digest += apply(change);
  }
  execute(fmt::format("CREATE TABLE IF NOT EXISTS commits {}; DELETE FROM commits;"
                      "INSERT INTO commits VALUES ({});"
                      "CREATE TABLE IF NOT EXISTS digest {}; DELETE FROM digest;"
                      "INSERT INTO digest VALUES ({}); COMMIT",
                      commits_columns, count, digest_columns, static_cast<std::int64_t>(digest))
              .c_str());
  return count;
}

std::uint64_t sqlite_file::commits() {
  return std::max<std::int64_t>(0, number_in("commits").value_or(0));
}

std::optional<std::int64_t> sqlite_file::number_in(std::string_view table) {
  if (!has_table(table)) {
    return std::nullopt;
  }
  const statement query = prepare(fmt::format("SELECT * FROM {}", table).c_str());
  return step(query) ? std::optional(sqlite3_column_int64(query.get(), 0)) : std::nullopt;
}

std::uint64_t sqlite_file::sum_of(const statement& query) {
  std::uint64_t sum = 0;
  while (step(query)) {
    sum += sqlite3_column_int64(query.get(), 0);
  }
  check(sqlite3_reset(query.get()));
  return sum;
}

std::uint64_t sqlite_file::digest_of_rows() {
  return sum_of(prepare("SELECT checksum FROM items"));
}

std::vector<item> sqlite_file::read(std::string_view prefix, fetch wanted) {
  const statement query =
      prepare(wanted == fetch::keys
                  ? "SELECT key, key IS (SELECT key FROM items WHERE rowid = listed.rowid) "
                    "FROM items AS listed WHERE key >= ?1 AND key < ?2 ORDER BY key"
                  : "SELECT key, checksum, value FROM items WHERE key >= ?1 AND key < ?2 ORDER BY key");
  const std::string end = end_of(prefix);
  bind(query, 1, prefix);
  bind(query, 2, end);
  std::vector<item> items;
  while (step(query)) {
    if (wanted == fetch::keys && sqlite3_column_int(query.get(), 1) == 0) {
      throw file_error("a key does not match its index", true);
    }
    auto found = wanted == fetch::keys ? item{column(query.get(), 0), {}} : intact_item(query.get());
    if (!found) {
      throw file_error("a value does not match its checksum", true);
    }
    items.push_back(std::move(*found));
  }
  check_index_entry(prefix, "key < ?1 ORDER BY key DESC LIMIT 1");
  check_index_entry(prefix, fmt::format("key >= ?1 ORDER BY key LIMIT 1 OFFSET {}", items.size()));
  return items;
}

/// The index has no checksums. A key that is corrupt there can make a scan begin late or end early, and it is
/// then the entry just outside the scan.
void sqlite_file::check_index_entry(std::string_view key, std::string_view which) {
  const statement query =
      prepare(fmt::format("SELECT 1 FROM (SELECT rowid AS place, key AS indexed_key FROM items WHERE {}) "
                          "WHERE indexed_key IS NOT (SELECT key FROM items WHERE rowid = place)",
                          which)
                  .c_str());
  bind(query, 1, key);
  if (step(query)) {
    throw file_error("a key does not match its index", true);
  }
}

void sqlite_file::verify() {
  const statement query = prepare("SELECT key, checksum, value FROM items ORDER BY key");
  while (step(query)) {
    if (!intact_item(query.get())) {
      throw file_error("a value does not match its checksum", true);
    }
  }
}

std::string sqlite_file::owner() {
  if (!has_table("owner")) {
    return "";
  }
  const statement query = prepare("SELECT label FROM owner");
  return step(query) ? column(query.get(), 0) : "";
}

void sqlite_file::set_owner(std::string_view label) {
  execute(
      fmt::format("BEGIN; CREATE TABLE IF NOT EXISTS owner {}; DELETE FROM owner", owner_columns).c_str());
  const statement insert = prepare("INSERT INTO owner VALUES (?1)");
  bind(insert, 1, label);
  step(insert);
  execute("COMMIT");
}

bool sqlite_file::empty() {
  return !step(prepare("SELECT 1 FROM items LIMIT 1"));
}

void sqlite_file::copy_to(const std::filesystem::path& path) {
  std::filesystem::remove(path);
  const statement copy = prepare("VACUUM INTO ?1");
  check(sqlite3_bind_text(copy.get(), 1, path.c_str(), -1, SQLITE_STATIC));
  step(copy);
}

bool sqlite_file::salvage_into(sqlite_file& fresh, std::uint64_t confirmed) {
  fresh.execute("BEGIN");
  // A broken page ends a scan, so one is made from each end.
  for (const char* sql : {"SELECT key, checksum, value FROM items ORDER BY rowid",
                          "SELECT key, checksum, value FROM items ORDER BY rowid DESC"}) {
    const statement query = prepare(sql);
    while (sqlite3_step(query.get()) == SQLITE_ROW) {
      if (auto found = intact_item(query.get())) {
        fresh.apply({edit::action::put, std::move(found->key), std::move(found->value)});
      }
    }
  }
  const bool whole = was_copied_whole(fresh, confirmed);
  if (!whole) {
    fresh.apply({edit::action::put, damage_key, ""});
  }
  fresh.execute("COMMIT");
  return whole;
}

bool sqlite_file::was_copied_whole(sqlite_file& fresh, std::uint64_t confirmed) {
  const auto copied = static_cast<std::int64_t>(fresh.digest_of_rows());
  try {
    return number_in("digest") == copied && commits() >= confirmed && owner() == fresh.owner();
  } catch (const file_error&) {
    return false;
  }
}

void sqlite_file::check(int code) const {
  if (code == SQLITE_OK || code == SQLITE_ROW || code == SQLITE_DONE) {
    return;
  }
  std::string cause = sqlite3_errmsg(database_.get());
  if (code == SQLITE_IOERR || code == SQLITE_CANTOPEN) {
    cause += ": " + std::generic_category().message(sqlite3_system_errno(database_.get()));
  }
  throw file_error(cause, code == SQLITE_CORRUPT || code == SQLITE_NOTADB);
}

void sqlite_file::execute(const char* sql) {
  check(sqlite3_exec(database_.get(), sql, nullptr, nullptr, nullptr));
}

sqlite_file::statement sqlite_file::prepare(const char* sql) {
  sqlite3_stmt* prepared = nullptr;
  check(sqlite3_prepare_v2(database_.get(), sql, -1, &prepared, nullptr));
  return statement(prepared);
}

void sqlite_file::bind(const statement& query, int place, std::string_view bytes) {
  check(sqlite3_bind_blob64(query.get(), place, bytes.data(), bytes.size(), SQLITE_STATIC));
}

bool sqlite_file::step(const statement& query) {
  const int code = sqlite3_step(query.get());
  check(code);
  return code == SQLITE_ROW;
}

std::uint64_t sqlite_file::apply(const edit& change) {
  if (change.does == edit::action::erase_prefix) {
    return erase(change.key, end_of(change.key));
  }
  if (change.does == edit::action::erase_below) {
    return erase(std::string_view(change.key).substr(0, 1), change.key);
  }
  const std::uint64_t replaced = erase(change.key, change.key + '\0');
  const std::int64_t added = checksum(change.key, change.value);
  bind(put_, 1, change.key);
  check(sqlite3_bind_int64(put_.get(), 2, added));
  bind(put_, 3, change.value);
  step(put_);
  check(sqlite3_reset(put_.get()));
  return replaced + added;
}

std::uint64_t sqlite_file::erase(std::string_view from, std::string_view below) {
  bind(erase_, 1, from);
  bind(erase_, 2, below);
  return -sum_of(erase_);
}

}  // namespace touchline::store
