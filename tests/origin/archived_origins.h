// Three simulated origins with their archives, each in a real folder, and a bucket in memory.
#pragma once

#include "origin/archive/origin_archive.h"
#include "origin/ingest/requests/match_admin_requests.h"
#include "origin/three_origins.h"

namespace touchline::origin {

namespace fs = std::filesystem;
using feed::page_segments;

class memory_bucket final : public shelf {
 public:
  [[nodiscard]] shared_bytes get(const archive::item& blob) const override {
    const auto found = objects.find(admitted("GET", blob));
    return found == objects.end() ? nullptr : share(std::string(found->second));
  }
  [[nodiscard]] std::set<std::string> list(const archive::item& page) const override {
    const std::string folder = fs::path(admitted("LIST", page)).remove_filename();
    std::set<std::string> hashes;
    for (auto each = objects.lower_bound(folder); each != objects.end() && each->first.starts_with(folder);
         ++each) {
      if (!each->second.empty()) {
        hashes.insert(*util::from_hex(each->first.substr(folder.size())));
      }
    }
    return hashes;
  }
  void put(const archive::item& blob, std::string_view bytes) const override {
    objects[admitted("PUT", blob)] = bytes;
  }
  void erase_pages(const archive::item& first, page_number end) const override {
    archive::item after = first;
    after.set_page(end);
    objects.erase(objects.lower_bound(admitted("DELETE", first)), objects.lower_bound(bucket_path(after)));
  }
  [[nodiscard]] bool holds(const std::string& bytes) const {
    return std::ranges::any_of(objects, [&](const auto& each) { return each.second == bytes; });
  }

  mutable std::map<std::string, std::string> objects;
  bool down = false;
  std::function<bool(std::string_view method)> refuses = [](std::string_view) { return false; };

 private:
  [[nodiscard]] std::string admitted(std::string_view method, const archive::item& blob) const {
    return down || refuses(method) ? throw std::runtime_error("it is down") : bucket_path(blob);
  }
};

class archived_origins : public three_origins {
 public:
  static constexpr match_id cup = first_match + 1;

  explicit archived_origins(std::uint64_t seed = 1, std::uint32_t rewind_s = 14'400,
                            std::shared_ptr<const shelf> bucket = nullptr)
      : three_origins(seed), bucket_(std::move(bucket)) {
    for (node_id id = 0; id < 3; ++id) {
      add_archive(id);
    }
    model::catalogue choices;
    choices.set_rewind_s(rewind_s);
    EXPECT_EQ(ask(0, create_match(at(0), "cup", choices)).status, 201);
  }

  static std::string video(segment_number number) { return fmt::format("video {}", number); }

  void stop(node_id id, bool loses_disk = false) {
    world[id].kill();
    archives.at(id).reset();
    loses_disk ? wipe(id) : kill(id);
  }
  void restart(node_id id) {
    start(id);
    add_archive(id);
  }
  /// Origins that start from now on have none.
  void forget_bucket() { bucket_ = nullptr; }
  void publish(segment_number count, node_id id = 0) {
    for (const segment_number end = next + count; next < end; ++next) {
      ASSERT_EQ(ask(id, put_segment(at(id), "cup", next, wall_ms(), video(next))).status / 100, 2);
      world.run_for(1950);
    }
  }
  const video_head& head(node_id id = 0) { return feed(id).matches().at(cup).video(); }

  std::pair<archive::outcome, shared_bytes> get(node_id id, const archive::item& wanted) {
    const auto got = std::make_shared<std::optional<std::pair<archive::outcome, shared_bytes>>>();
    archives.at(id)->store().read(wanted,
                                  [got](auto result, const auto& bytes) { got->emplace(result, bytes); });
    world.run_until([&] { return got->has_value(); }, 20'000);
    return got->value_or(std::pair(archive::failed, nullptr));
  }
  /// A letter for each page before that segment: W if all of it can be read, - if it is gone, and otherwise
  /// ?.
  std::string pages(node_id id, segment_number end) {
    std::string letters;
    for (page_number page = 0; page * page_segments < end; ++page) {
      const auto [result, bytes] = get(id, archive::item_at(cup, page));
      letters += result == archive::absent ? '-' : '?';
      const auto is_whole = [&](const model::seal& each) {
        const shared_bytes base = get(id, archive::item_at(cup, page, each.base_hash())).second;
        return base && *base == video(each.number());
      };
      if (const auto seals = bytes ? archive::unpack(*bytes) : std::nullopt;
          seals && std::ranges::all_of(seals->seals(), is_whole)) {
        letters.back() = 'W';
      }
    }
    return letters;
  }
  [[nodiscard]] fs::path archived_file(node_id id, segment_number number) const {
    return folder(id) / archive_folder /
           shelf_path(archive::item_at(cup, archive::page_of(number), util::sha256(video(number))));
  }
  bool is_repaired(node_id id) {
    return becomes_healthy(id) &&
           world.run_until([&] { return archives.at(id)->missing_pages() == 0; }, 60'000) <= 60'000;
  }
  void end_and_delete(const std::string& name = "cup") {
    ASSERT_EQ(ask(0, end_match(at(0), name)).status, 200);
    ASSERT_EQ(overwrite(0, [&] { return delete_match(at(0), name, true); }).status, 204);
  }
  /// Stops every origin for that long.
  void skip(millis time_ms) {
    for (node_id id = 0; id < 3; ++id) {
      stop(id);
    }
    world.run_for(time_ms);
    for (node_id id = 0; id < 3; ++id) {
      restart(id);
    }
  }

  std::array<std::unique_ptr<origin_archive>, 3> archives;
  std::array<bool, 3> full{};
  millis upload_ms = 1;
  segment_number next = 0;

 private:
  void add_archive(node_id id) {
    const auto taking = [&node = world[id]](const millis& time_ms, std::function<void()> job,
                                            std::function<void()> done) {
      node.after(time_ms, [job = std::move(job), done = std::move(done)] {
        job();
        done();
      });
    };
    const offload soon = std::bind_front(taking, 1);
    const offload upload = std::bind_front(taking, std::cref(upload_ms));
    const auto space = [this, id](const fs::path& /*folder*/) {
      const std::uintmax_t free = full.at(id) ? 1 << 20 : 1 << 29;
      return fs::space_info{1 << 30, free, free};
    };
    archives.at(id) = std::make_unique<origin_archive>(
        world[id], world[id], *machines.at(id).parts,
        archive_options{folder(id), bucket_, 1000, soon, soon, upload, space});
  }

  std::shared_ptr<const shelf> bucket_;
};

}  // namespace touchline::origin
