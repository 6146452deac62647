#include "origin/etcd/etcd_log.h"

#include <algorithm>
#include <boost/endian/conversion.hpp>
#include <fstream>
#include <system_error>

#include "origin/etcd_log.pb.h"

namespace touchline::origin {
namespace {

namespace fs = std::filesystem;

/// A frame is 8 little-endian bytes, a record, and padding. Their low 56 bits are the record's size, and the
/// next 3 the padding's. Zeros follow the last frame.
bool read_record(std::istream& file, std::uintmax_t file_bytes, wal::record& record) {
  std::uint64_t head = 0;
  file.read(reinterpret_cast<char*>(&head), sizeof head);
  boost::endian::little_to_native_inplace(head);
  const std::uint64_t size = head << 8 >> 8;
  if (!file || size == 0 || size > file_bytes) {
    return false;
  }
  std::string bytes(size + (head >> 56 & 7), '\0');
  return file.read(bytes.data(), std::ssize(bytes)) &&
         record.ParseFromArray(bytes.data(), static_cast<int>(size));
}

void apply(const wal::record& record, log_summary& summary) {
  if (wal::metadata head; record.type() == wal::record::metadata && head.ParseFromString(record.data())) {
    summary.etcd_cluster_id = head.cluster_id();
  }
  // A later entry replaces every earlier one from its index on.
  if (wal::entry entry; record.type() == wal::record::entry && entry.ParseFromString(record.data())) {
    summary.last = {entry.term(), entry.index()};
  }
  if (wal::snapshot saved; record.type() == wal::record::snapshot && saved.ParseFromString(record.data())) {
    summary.last = std::max(summary.last, {saved.term(), saved.index()});
  }
}

}  // namespace

std::vector<fs::path> log_files(const fs::path& wal_folder) {
  std::vector<fs::path> files;
  if (!fs::exists(wal_folder)) {
    return files;
  }
  for (const fs::directory_entry& entry : fs::directory_iterator(wal_folder)) {
    if (entry.path().extension() == ".wal") {
      files.push_back(entry.path());
    }
  }
  std::ranges::sort(files);
  return files;
}

log_summary summarise_log(const fs::path& wal_folder) {
  log_summary summary;
  for (const fs::path& path : log_files(wal_folder)) {
    std::ifstream file(path, std::ios::binary);
    const std::uintmax_t file_bytes = fs::file_size(path);
    for (wal::record record; read_record(file, file_bytes, record);) {
      apply(record, summary);
    }
    if (!file.is_open() || file.bad()) {
      throw std::system_error(errno, std::generic_category(), "cannot read " + path.string());
    }
  }
  return summary;
}

}  // namespace touchline::origin
