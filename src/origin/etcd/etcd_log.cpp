#include "origin/etcd/etcd_log.h"

#include <algorithm>
#include <boost/crc.hpp>
#include <boost/endian/conversion.hpp>
#include <fstream>
#include <system_error>

#include "origin/etcd_log.pb.h"
#include "util/files.h"
#include "util/json.h"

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

/// All that is needed to add to a log.
struct log_end {
  log_summary summary;
  std::uint64_t member_id = 0;
  std::uint64_t term = 0;
  std::uint32_t crc = 0;
  std::streamoff offset = 0;  // in the newest file
};

void apply(const wal::record& record, log_end& end) {
  log_summary& summary = end.summary;
  end.crc = record.crc();
  if (wal::metadata head; record.type() == wal::record::metadata && head.ParseFromString(record.data())) {
    summary.etcd_cluster_id = head.cluster_id();
    end.member_id = head.member_id();
  }
  // A later entry replaces every earlier one from its index on.
  if (wal::entry entry; record.type() == wal::record::entry && entry.ParseFromString(record.data())) {
    summary.last = {entry.term(), entry.index()};
  }
  if (wal::snapshot saved; record.type() == wal::record::snapshot && saved.ParseFromString(record.data())) {
    summary.last = std::max(summary.last, {saved.term(), saved.index()});
  }
  if (wal::hard_state state;
      record.type() == wal::record::hard_state && state.ParseFromString(record.data())) {
    end.term = state.term();
  }
}

std::uint32_t extend_crc(std::uint32_t crc, std::string_view data) {
  // Boost takes the remainder with its bits in the other order.
  boost::crc_optimal<32, 0x1EDC6F41, 0, 0xFFFFFFFF, true, true> sum(boost::detail::reflect_unsigned(~crc));
  sum.process_bytes(data.data(), data.size());
  return sum.checksum();
}

log_end read_to_end(const fs::path& wal_folder) {
  log_end end;
  for (const fs::path& path : log_files(wal_folder)) {
    std::ifstream file(path, std::ios::binary);
    const std::uintmax_t file_bytes = fs::file_size(path);
    end.offset = 0;
    // A file's first record only says how the sum stood.
    for (wal::record record; read_record(file, file_bytes, record) &&
                             (end.offset == 0 || record.crc() == extend_crc(end.crc, record.data()));) {
      apply(record, end);
      end.offset = file.tellg();
    }
    if (!file.is_open() || file.bad()) {
      throw std::system_error(errno, std::generic_category(), "cannot read " + path.string());
    }
  }
  return end;
}

std::string frame(wal::record::kind type, std::string data, std::uint32_t& crc) {
  wal::record record;
  record.set_type(type);
  record.set_crc(crc = extend_crc(crc, data));
  record.set_data(std::move(data));
  const std::string bytes = record.SerializeAsString();
  const std::uint64_t padding = -bytes.size() % 8;
  const std::uint64_t head =
      boost::endian::native_to_little(bytes.size() | (padding == 0 ? 0 : (0x80 | padding) << 56));
  return std::string(reinterpret_cast<const char*>(&head), sizeof head) + bytes + std::string(padding, '\0');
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
  return read_to_end(wal_folder).summary;
}

std::uint64_t etcd_cluster_id_in(const fs::path& wal_folder) {
  log_end end;
  if (const std::vector<fs::path> files = log_files(wal_folder); !files.empty()) {
    std::ifstream file(files.back(), std::ios::binary);
    for (wal::record record;
         end.summary.etcd_cluster_id == 0 && read_record(file, fs::file_size(files.back()), record);) {
      apply(record, end);
    }
  }
  return end.summary.etcd_cluster_id;
}

void commit_as_voter(const fs::path& wal_folder) {
  log_end end = read_to_end(wal_folder);
  wal::conf_change promotion;  // etcd passes over it if the member votes already
  promotion.set_member_id(end.member_id);
  promotion.set_context(util::dump({{"id", end.member_id}, {"isPromote", true}}));
  wal::entry entry;
  entry.set_type(wal::entry::conf_change);
  entry.set_term(std::max(end.term, end.summary.last.term) + 1);
  entry.set_index(end.summary.last.index + 1);
  entry.set_data(promotion.SerializeAsString());
  wal::hard_state state;
  state.set_term(entry.term());
  state.set_commit(entry.index());

  const fs::path newest = log_files(wal_folder).back();
  std::string bytes = util::read_file(newest);
  bytes.resize(end.offset);
  bytes += frame(wal::record::entry, entry.SerializeAsString(), end.crc);
  bytes += frame(wal::record::hard_state, state.SerializeAsString(), end.crc);
  util::write_file(newest, bytes);
}

}  // namespace touchline::origin
