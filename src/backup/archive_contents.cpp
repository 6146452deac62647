#include "backup/archive_contents.h"

#include "origin/archive/archive_store.h"

namespace touchline::backup {
namespace {

namespace archive = feed::archive;

std::map<std::string, origin::video_head> archived_heads_in(const origin::stored_keys& keys) {
  std::map<std::string, origin::video_head> heads;
  for (const auto& [key, value] : keys) {
    const auto parsed = origin::parse_key(key);
    if (origin::video_head head; parsed && parsed->kind == origin::record::video_head &&
                                 head.ParseFromString(value) && !head.archive().index_hash().empty()) {
      heads[key] = std::move(head);
    }
  }
  return heads;
}

}  // namespace

std::set<std::string> archived_blobs_named_in(
    const origin::stored_keys& keys, const backup_folder& folder,
    const std::function<void(const std::vector<std::string>&)>& fetch) {
  std::set<std::string> names;
  const auto for_each_held = [&](const std::vector<archive::item>& blobs, const auto& visit) {
    std::vector<std::string> absent;
    for (const archive::item& blob : blobs) {
      if (const std::string& name = *names.insert(origin::shelf_path(blob)).first;
          !exists(folder.blobs() / name)) {
        absent.push_back(name);
      }
    }
    if (fetch) {
      fetch(absent);
    }
    for (const archive::item& blob : blobs) {
      if (const shared_bytes bytes = origin::disk_shelf(folder.blobs(), {}).get(blob)) {
        visit(blob, *bytes);
      }
    }
  };
  std::vector<archive::item> indexes;
  for (const auto& [key, head] : archived_heads_in(keys)) {
    indexes.push_back(origin::index_of(head));
  }
  std::vector<archive::item> pages;
  for_each_held(indexes, [&](const archive::item& at, const std::string& bytes) {
    archive::index index;
    index.ParseFromString(bytes);
    for (const archive::index_entry& entry : index.pages()) {
      if (!entry.in_bucket()) {
        pages.push_back(archive::item_at(at.match(), entry.page(), entry.hash()));
      }
    }
  });
  for_each_held(pages, [&](const archive::item& at, const std::string& bytes) {
    for (const std::string& hash : archive::blobs_named(archive::unpack(bytes).value_or(archive::page()))) {
      names.insert(origin::shelf_path(archive::item_at(at.match(), at.page(), hash)));
    }
  });
  return names;
}

void forget_archives(origin::stored_keys& keys) {
  for (auto& [key, head] : archived_heads_in(keys)) {
    head.clear_archive();
    keys[key] = head.SerializeAsString();
  }
}

}  // namespace touchline::backup
