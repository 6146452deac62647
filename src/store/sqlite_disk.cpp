#include "store/sqlite_disk.h"

#include <fmt/format.h>

#include <csignal>
#include <optional>
#include <utility>

#include "store/commit_count.h"
#include "store/sqlite_file.h"
#include "util/bytes.h"
#include "util/log.h"

namespace touchline::store {
namespace {

namespace fs = std::filesystem;

fs::path with_suffix(fs::path path, std::string_view suffix) {
  return path += suffix;
}

/// NAME.damaged, or else NAME.damaged.2 and so on: an earlier copy may hold what no other file does.
fs::path unused_damaged_name(const fs::path& path) {
  fs::path name = with_suffix(path, ".damaged");
  for (int number = 2; fs::exists(name); ++number) {
    name = with_suffix(path, fmt::format(".damaged.{}", number));
  }
  return name;
}

class sqlite_disk final : public disk {
 public:
  sqlite_disk(io::loop& owner, fs::path path, file_owner claim)
      : path_(std::move(path)),
        claim_(std::move(claim)),
        worker_(owner, 1, "disk"),
        copier_(owner, 1, "disk-copy") {}

  void commit(std::vector<edit> edits, std::function<void(const outcome&)> done) override {
    auto result = std::make_shared<outcome>();
    worker_.run(
        [this, result, edits = std::move(edits)] {
          *result = attempt([&] { write_commit_count(count_path(), file_->commit(edits)); });
        },
        [result, done = std::move(done)] { done(*result); });
  }

  void read(std::string prefix, fetch wanted,
            std::function<void(const outcome&, std::vector<item>)> done) override {
    auto result = std::make_shared<std::pair<outcome, std::vector<item>>>();
    worker_.run(
        [this, result, wanted, prefix = std::move(prefix)] {
          result->first = attempt([&] { result->second = file_->read(prefix, wanted); });
        },
        [result, done = std::move(done)] { done(result->first, std::move(result->second)); });
  }

  void copy_to(fs::path file, std::function<void(const outcome&)> done) override {
    const auto job = std::make_shared<copy_job>(std::move(file), std::move(done));
    worker_.run([this, job] { job->attempt([&] { freeze(*job); }); },
                [this, job] {
                  copier_.run([this, job] { job->attempt([&] { copy_frozen(job->to); }); },
                              [this, job] { end_copy(job); });
                });
  }

 private:
  struct copy_job {
    copy_job(fs::path file, std::function<void(const outcome&)> callback)
        : to(std::move(file)), done(std::move(callback)) {}

    /// Does nothing after a step that has failed.
    void attempt(const std::function<void()>& step) {
      try {
        if (!failure) {
          step();
        }
      } catch (const file_error& error) {
        failure = error;
      } catch (const std::runtime_error& error) {
        failure.emplace(error.what(), false);
      }
    }

    fs::path to;
    std::function<void(const outcome&)> done;
    std::optional<file_error> failure;
    outcome result;
  };

  void freeze(const copy_job& job) {
    if (!file_ || frozen_for_ != nullptr) {
      throw std::runtime_error(path_.string() + " is not open, or is being copied");
    }
    frozen_for_ = &job;
    file_->freeze();
  }

  void copy_frozen(const fs::path& to) const {
    sqlite_file frozen(path_, sqlite_file::as_frozen{});
    frozen.verify();
    frozen.copy_to(to);
  }

  void end_copy(const std::shared_ptr<copy_job>& job) {
    worker_.run([this, job] { job->result = thaw(*job); },
                [this, job] { finish_copy(job->result, job->done); });
  }

  /// To close the file is to write its log into it, so whatever the copy found may then be wrong.
  outcome thaw(const copy_job& job) {
    if (frozen_for_ != &job) {
      return {health::failed, job.failure ? job.failure->what() : path_.string() + " failed meanwhile"};
    }
    frozen_for_ = nullptr;
    file_->thaw();
    if (!job.failure) {
      return {};
    }
    return job.failure->corrupt ? close_after(*job.failure) : outcome{health::failed, job.failure->what()};
  }

  void close() {
    file_.reset();
    frozen_for_ = nullptr;
  }

  [[nodiscard]] fs::path count_path() const { return with_suffix(path_, "-commits"); }

  void open() {
    fs::create_directories(path_.parent_path());
    file_.emplace(path_);
    claim_file();
    if (const std::uint64_t held = file_->commits(), confirmed = read_commit_count(count_path());
        held < confirmed) {
      throw file_error(fmt::format("it has {} of the {} commits that it confirmed", held, confirmed), true);
    }
  }

  void claim_file() {
    const std::string label = file_->owner();
    if (label == claim_.label) {
      return;
    }
    if (!claim_.inherits.contains(label) && !file_->empty()) {
      close();
      const fs::path aside = with_suffix(path_, ".set-aside." + util::to_hex(util::random_bytes(4)));
      log::warn("data of another cluster or store is set aside", {{"file", aside.string()}});
      move_to(aside);
      file_.emplace(path_);
    }
    file_->set_owner(claim_.label);
  }

  void move_to(const fs::path& aside) {
    fs::rename(path_, aside);
    fs::remove(with_suffix(aside, "-wal"));
    if (fs::exists(with_suffix(path_, "-wal"))) {
      fs::rename(with_suffix(path_, "-wal"), with_suffix(aside, "-wal"));
    }
    fs::remove(count_path());  // last, or a crash could leave a short file that passes for whole
  }

  outcome attempt(const std::function<void()>& operation) {
    try {
      if (!file_) {
        open();
      }
      operation();
      return {};
    } catch (const file_error& error) {
      return close_after(error);
    } catch (const fs::filesystem_error& error) {
      close();
      return {health::failed, error.what()};
    }
  }

  outcome close_after(const file_error& error) {
    close();
    const std::string cause = fmt::format("{}: {}", path_.string(), error.what());
    return error.corrupt ? outcome{health::damaged, cause + "; " + replace_file()}
                         : outcome{health::failed, cause};
  }

  /// Says what became of the old file.
  std::string replace_file() {
    fs::path aside = path_;
    try {
      aside = unused_damaged_name(path_);
      const std::uint64_t confirmed = read_commit_count(count_path());
      move_to(aside);
      sqlite_file fresh(path_);
      fresh.set_owner(claim_.label);
      const bool whole = sqlite_file(aside).salvage_into(fresh, confirmed);
      return fmt::format("copied {}, and kept the file as {}", whole ? "every row" : "what is intact",
                         aside.string());
    } catch (const std::runtime_error& error) {
      return fmt::format("nothing could be copied from {}: {}", aside.string(), error.what());
    }
  }

  fs::path path_;
  file_owner claim_;
  std::optional<sqlite_file> file_;       // used by the worker alone, which stops first
  const copy_job* frozen_for_ = nullptr;  // likewise
  io::workers worker_;
  io::workers copier_;
};

}  // namespace

std::unique_ptr<disk> make_sqlite_disk(io::loop& owner, std::filesystem::path file, file_owner claim) {
  // A limit on file size must fail a write, as a full disk does, and not end the process.
  static_cast<void>(std::signal(SIGXFSZ, SIG_IGN));
  return std::make_unique<sqlite_disk>(owner, std::move(file), std::move(claim));
}

}  // namespace touchline::store
