// What one replica's writes cost in SQLite, LMDB and RocksDB, as a log of whole batches or as a row a
// session.
//   compare_stores sqlite|lmdb|rocksdb log|rows VIEWERS FOLDER
// A round is one flushed commit of 5 x VIEWERS records in 20 batches. The log is compacted as the session
// store's is.
#include <fmt/format.h>
#include <lmdb.h>
#include <rocksdb/db.h>
#include <sys/resource.h>

#include <algorithm>
#include <chrono>
#include <fstream>
#include <iostream>
#include <map>

#include "store/sqlite_file.h"
#include "util/bytes.h"

namespace {

using touchline::store::edit;
using commit_function = std::function<void(const std::vector<edit>&)>;

constexpr int rounds = 60;
constexpr std::size_t batches = 20;
constexpr std::size_t record_bytes = 25;

void insist(bool good) {
  if (!good) {
    throw std::runtime_error("the store failed");
  }
}

commit_function open_sqlite(const std::string& folder) {
  auto file = std::make_shared<touchline::store::sqlite_file>(folder + "/store.db");
  return [file](const std::vector<edit>& edits) { file->commit(edits); };
}

MDB_val lmdb_bytes(const std::string& bytes) {
  return {bytes.size(), const_cast<char*>(bytes.data())};
}

void lmdb_erase_below(MDB_txn* transaction, MDB_dbi table, const std::string& end) {
  MDB_cursor* cursor = nullptr;
  insist(mdb_cursor_open(transaction, table, &cursor) == 0);
  const std::string kind = end.substr(0, 1);
  MDB_val key = lmdb_bytes(kind);
  MDB_val value{};
  while (mdb_cursor_get(cursor, &key, &value, MDB_SET_RANGE) == 0 &&
         std::string_view(static_cast<const char*>(key.mv_data), key.mv_size) < end) {
    insist(mdb_cursor_del(cursor, 0) == 0);
    key = lmdb_bytes(kind);
  }
}

commit_function open_lmdb(const std::string& folder) {
  MDB_env* environment = nullptr;
  insist(mdb_env_create(&environment) == 0 && mdb_env_set_mapsize(environment, std::size_t{4} << 30) == 0 &&
         mdb_env_open(environment, folder.c_str(), 0, 0600) == 0);
  return [environment](const std::vector<edit>& edits) {
    MDB_txn* transaction = nullptr;
    MDB_dbi table = 0;
    insist(mdb_txn_begin(environment, nullptr, 0, &transaction) == 0 &&
           mdb_dbi_open(transaction, nullptr, 0, &table) == 0);
    for (const edit& change : edits) {
      MDB_val key = lmdb_bytes(change.key);
      MDB_val value = lmdb_bytes(change.value);
      if (change.does == edit::action::put) {
        insist(mdb_put(transaction, table, &key, &value, 0) == 0);
      } else {
        lmdb_erase_below(transaction, table, change.key);
      }
    }
    insist(mdb_txn_commit(transaction) == 0);
  };
}

commit_function open_rocksdb(const std::string& folder) {
  rocksdb::Options options;
  options.create_if_missing = true;
  options.write_buffer_size = 4 << 20;  // not the default 64 MiB: there may be 1,000 of these on a host
  rocksdb::DB* opened = nullptr;
  insist(rocksdb::DB::Open(options, folder, &opened).ok());
  return [database = std::shared_ptr<rocksdb::DB>(opened)](const std::vector<edit>& edits) {
    rocksdb::WriteBatch batch;
    for (const edit& change : edits) {
      insist((change.does == edit::action::put ? batch.Put(change.key, change.value)
                                               : batch.DeleteRange(change.key.substr(0, 1), change.key))
                 .ok());
    }
    rocksdb::WriteOptions flushed;
    flushed.sync = true;
    insist(database->Write(flushed, &batch).ok());
  };
}

std::vector<edit> log_round(int round, std::size_t records) {
  const std::string batch = touchline::util::random_bytes(records / batches * record_bytes);
  const std::size_t rounds_a_checkpoint = std::max<std::size_t>(2, (4 << 20) / (records * record_bytes));
  const bool checkpoint = (round + 1) % rounds_a_checkpoint == 0;
  std::vector<edit> edits;
  for (std::size_t shard = 0; shard < batches; ++shard) {
    edits.push_back({edit::action::put, fmt::format("L{:08}{:02}", round, shard), batch});
    if (checkpoint) {
      edits.push_back({edit::action::put, fmt::format("B{:02}", shard), batch});
    }
  }
  if (checkpoint) {
    edits.push_back({edit::action::erase_below, fmt::format("L{:08}", round)});
  }
  return edits;
}

std::vector<edit> row_round(int round, std::size_t records) {
  std::vector<edit> edits;
  edits.reserve(records);
  for (std::uint64_t session = 0; session < records; ++session) {
    edits.push_back({edit::action::put, fmt::format("{:016x}", touchline::util::stable_hash(session, 0)),
                     fmt::format("{:013}", round)});
  }
  return edits;
}

double cpu_us() {
  rusage used{};
  getrusage(RUSAGE_SELF, &used);
  return static_cast<double>((used.ru_utime.tv_sec + used.ru_stime.tv_sec) * 1'000'000 +
                             used.ru_utime.tv_usec + used.ru_stime.tv_usec);
}

/// The number after a name in one of this process's files under /proc.
double own_figure(const std::string& file, const std::string& name) {
  std::ifstream lines("/proc/self/" + file);
  for (std::string word; lines >> word && word != name;) {
  }
  double figure = 0;
  lines >> figure;
  return figure;
}

void compare(const std::string& store, const std::string& style, std::size_t viewers,
             const std::string& folder) {
  insist(std::filesystem::create_directories(folder));
  const double rss_before_kib = own_figure("status", "VmRSS:");
  const std::map<std::string, commit_function (*)(const std::string&)> openers{
      {"sqlite", open_sqlite}, {"lmdb", open_lmdb}, {"rocksdb", open_rocksdb}};
  const commit_function commit = openers.at(store)(folder);
  std::vector<double> commit_ms;
  double spent_us = -cpu_us();
  for (int round = 0; round < rounds; ++round) {
    spent_us += cpu_us();
    const std::vector<edit> edits = (style == "log" ? log_round : row_round)(round, 5 * viewers);
    spent_us -= cpu_us();
    const auto started = std::chrono::steady_clock::now();
    commit(edits);
    commit_ms.push_back(
        std::chrono::duration<double, std::milli>(std::chrono::steady_clock::now() - started).count());
  }
  spent_us += cpu_us();
  std::ranges::sort(commit_ms);
  const auto records = static_cast<double>(5 * viewers * rounds);
  fmt::print("| {} | {} | {} | {:.3f} us | {:.1f} ms | {:.1f} ms | {:.0f} B | {:.1f} MiB | {:.0f} |\n", store,
             style, viewers, spent_us / records, commit_ms[rounds / 2], commit_ms.back(),
             own_figure("io", "wchar:") / records, (own_figure("status", "VmRSS:") - rss_before_kib) / 1024,
             own_figure("status", "Threads:"));
}

}  // namespace

int main(int argc, char** argv) try {
  if (argc != 5) {
    throw std::runtime_error("usage: compare_stores sqlite|lmdb|rocksdb log|rows VIEWERS NEW_FOLDER");
  }
  compare(argv[1], argv[2], std::stoul(argv[3]), argv[4]);
  return 0;
} catch (const std::exception& error) {
  std::cerr << error.what() << "\n";
  return 1;
}
