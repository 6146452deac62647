#include "store/sqlite_disk.h"

#include <fcntl.h>
#include <gtest/gtest.h>
#include <sqlite3.h>

#include <fstream>

#include "io/socket.h"
#include "store/sqlite_file.h"
#include "support/scratch_folder.h"
#include "util/files.h"

namespace touchline::store {
namespace {

using action = edit::action;

class SqliteDisk : public ::testing::Test {
 protected:
  outcome commit(std::vector<edit> edits) {
    return run([&](disk& opened, const auto& done) { opened.commit(std::move(edits), done); });
  }
  /// As "key=value key=value ".
  std::string read(const std::string& prefix, health expected = health::good) {
    std::string listed;
    const outcome result = run([&](disk& opened, const auto& done) {
      opened.read(prefix, fetch::values,
                  [&listed, done](const outcome& given, const std::vector<item>& items) {
                    for (const item& each : items) {
                      listed += each.key + "=" + each.value + " ";
                    }
                    done(given);
                  });
    });
    EXPECT_EQ(result.state, expected) << result.cause;
    return result.state == health::good ? listed : result.cause;
  }
  /// Each operation opens the file afresh.
  template <class Start>
  outcome run(Start start) {
    io::loop loop;
    const auto opened = make_sqlite_disk(loop, path);
    outcome result;
    start(*opened, [&](const outcome& given) {
      result = given;
      loop.stop();
    });
    loop.run();
    return result;
  }

  void execute(const char* sql) const {
    sqlite3* database = nullptr;
    sqlite3_open(path.c_str(), &database);
    EXPECT_EQ(sqlite3_exec(database, sql, nullptr, nullptr, nullptr), SQLITE_OK);
    sqlite3_close(database);
  }

  testing::scratch_folder folder;
  std::filesystem::path path = folder.path() / "data" / "test.db";
};

/// Has the files of a disk that is still open, after its first commit and after its second.
class SqliteDiskAfterACrash : public SqliteDisk {
 protected:
  SqliteDiskAfterACrash() {
    run([&](disk& opened, const auto& done) {
      opened.commit({{action::put, "a", "first value"}}, [this, &opened, done](const outcome& /*first*/) {
        earlier_log = util::read_file(path.string() + "-wal");
        earlier_count = util::read_file(path.string() + "-commits");
        opened.commit({{action::put, "b", "second value"}}, [this, done](const outcome& second) {
          database = util::read_file(path);
          log = util::read_file(path.string() + "-wal");
          count = util::read_file(path.string() + "-commits");
          done(second);
        });
      });
    });
  }

  void leave(const std::string& given_log, const std::string& given_count) const {
    std::ofstream(path) << database;
    std::ofstream(path.string() + "-wal") << given_log;
    std::ofstream(path.string() + "-commits") << given_count;
  }

  std::string database;
  std::string earlier_log;
  std::string earlier_count;
  std::string log;
  std::string count;
};

TEST_F(SqliteDisk, EditsApplyInOrderAndSurviveReopening) {
  commit({{action::put, "A1", "x"},
          {action::put, "B1", "old"},
          {action::put, "B2", "y"},
          {action::put, "B3", ""},
          {action::put, "C\xff\xff", "z"},
          {action::put, "D", "w"}});
  commit({{action::erase_below, "B3"}, {action::erase_prefix, "C"}, {action::put, "B1", "new"}});
  EXPECT_EQ(read(""), "A1=x B1=new B3= D=w ");
  EXPECT_EQ(read("B"), "B1=new B3= ");
}

TEST_F(SqliteDisk, AnAlteredValueIsNeverReturnedAndTheRestIsSalvaged) {
  commit({{action::put, "a", "first value"}, {action::put, "b", "second value"}});
  std::string bytes = util::read_file(path);
  bytes[bytes.find("first value")] = 'F';
  util::write_file(path, bytes);
  EXPECT_NE(read("", health::damaged).find("checksum"), std::string::npos);
  EXPECT_EQ(read(""), "!damaged= b=second value ");
  EXPECT_TRUE(exists(path.parent_path() / "test.db.damaged"));
}

/// A file whose values are all intact, and whose index of keys is not.
class SqliteDiskWithABrokenIndex : public SqliteDisk {
 protected:
  SqliteDiskWithABrokenIndex() {
    commit({{action::put, "a", "old"}, {action::put, "b", "second value"}, {action::put, "c1", "x"}});
    commit({{action::put, "a", "first value"}, {action::erase_prefix, "c"}});
  }
  std::string break_index_and_read() {
    constexpr std::size_t page_bytes = 8192;
    std::string bytes = util::read_file(path);
    bytes.at(2 * page_bytes) ^= 1;
    util::write_file(path, bytes);
    read("", health::damaged);
    return read("");
  }
};

TEST_F(SqliteDiskWithABrokenIndex, IsSalvagedWholeAndNotMarked) {
  EXPECT_EQ(break_index_and_read(), "a=first value b=second value ");
  commit({{action::erase_below, "a1"}});
  EXPECT_EQ(break_index_and_read(), "b=second value ");
}

TEST_F(SqliteDiskWithABrokenIndex, IsMarkedIfARowHasVanishedToo) {
  execute("DELETE FROM items WHERE key = x'62'");
  commit({{action::put, "d", ""}});
  EXPECT_EQ(break_index_and_read(), "!damaged= a=first value d= ");
  commit({{action::put, "d", ""}});
  EXPECT_EQ(break_index_and_read(), "!damaged= a=first value d= ") << "until its owner erases the mark";
}

TEST_F(SqliteDiskWithABrokenIndex, IsMarkedIfItLacksACommitThatWasConfirmed) {
  const std::string earlier = util::read_file(path);
  commit({{action::put, "d", ""}});
  util::write_file(path, earlier);
  EXPECT_EQ(break_index_and_read(), "!damaged= a=first value b=second value ");
}

TEST_F(SqliteDiskWithABrokenIndex, OfAnEarlierReleaseIsMarkedUnlessItHasBeenWrittenSince) {
  execute("DROP TABLE IF EXISTS digest");
  const std::string earlier = util::read_file(path);
  commit({{action::put, "d", ""}});
  EXPECT_EQ(break_index_and_read(), "a=first value b=second value d= ");
  util::write_file(path, earlier);
  EXPECT_EQ(break_index_and_read(), "!damaged= a=first value b=second value ");
}

TEST_F(SqliteDiskWithABrokenIndex, IsNotSalvagedWholeForAnotherOwner) {
  sqlite_file fresh(folder.path() / "fresh.db");
  fresh.set_owner("another");
  sqlite_file(path).salvage_into(fresh);
  EXPECT_EQ(fresh.read(damage_key, fetch::keys).size(), 1U);
}

TEST_F(SqliteDisk, AFlippedKeyInTheIndexHidesNoRow) {
  commit({{action::put, "A1", "a"},
          {action::put, "L1", "x"},
          {action::put, "L2", "y"},
          {action::put, "L3", "z"},
          {action::put, "S1", "s"}});
  const std::string sound = util::read_file(path);
  for (const std::string key : {"L1", "L2", "L3"}) {
    for (const char flipped : {'D', 'M'}) {
      std::string bytes = sound;
      bytes.at(bytes.rfind(key)) = flipped;
      std::filesystem::remove(path.string() + "-commits");
      util::write_file(path, bytes);
      read("L", health::damaged);
      EXPECT_EQ(read(""), "A1=a L1=x L2=y L3=z S1=s ") << key << flipped;
    }
  }
}

TEST_F(SqliteDisk, AFlippedKeyInTheIndexIsNotListedForAnother) {
  commit({{action::put, "B1", "x"}, {action::put, "B2", "y"}, {action::put, "B3", "z"}});
  std::string bytes = util::read_file(path);
  bytes.at(bytes.rfind("B2") + 1) ^= 1;
  util::write_file(path, bytes);
  const outcome listed = run([](disk& opened, const auto& done) {
    opened.read("B", fetch::keys, [done](const outcome& given, const std::vector<item>&) { done(given); });
  });
  EXPECT_EQ(listed.state, health::damaged);
  EXPECT_EQ(read(""), "B1=x B2=y B3=z ");
}

TEST_F(SqliteDisk, NoCopyHasAnAlteredValueAndTheOwnerHearsOfItAtOnce) {
  commit({{action::put, "a", "first value"}, {action::put, "b", "second value"}});
  std::string bytes = util::read_file(path);
  bytes[bytes.find("first value")] = 'F';
  util::write_file(path, bytes);
  std::vector<health> states;
  const auto note = [&](const outcome& given) { states.push_back(given.state); };
  run([&](disk& opened, const auto& done) {
    opened.commit({{action::put, "c", "x"}}, note);
    opened.on_damage_in_copy(note);
    opened.copy_to(folder.path() / "copy.db", [&, done](const outcome& first) {
      note(first);
      opened.commit({{action::put, "c", "x"}}, note);
      opened.commit({{action::put, "c", "x"}}, note);
      opened.copy_to(folder.path() / "copy.db", [&note, done](const outcome& second) {
        note(second);
        done(second);
      });
    });
  });
  EXPECT_EQ(states, (std::vector{health::good, health::damaged, health::damaged, health::good, health::good,
                                 health::good}));
}

TEST_F(SqliteDisk, CommitsThatAreMadeWhileACopyFindsDamageAreKept) {
  commit({{action::put, "a", "first value"}, {action::put, "b", "second value"}});
  std::string bytes = util::read_file(path);
  bytes[bytes.find("first value")] = 'F';
  util::write_file(path, bytes);
  std::vector<health> states;
  const auto note = [&](const outcome& given) { states.push_back(given.state); };
  const outcome copied = run([&](disk& opened, const auto& done) {
    opened.commit({{action::put, "c", "before"}}, note);
    opened.on_damage_in_copy([](const outcome&) {});
    opened.copy_to(folder.path() / "copy.db", done);
    opened.commit({{action::put, "d", "meanwhile"}}, note);
    opened.commit({{action::put, "e", "meanwhile"}}, note);
  });
  EXPECT_EQ(copied.state, health::damaged);
  EXPECT_EQ(states, std::vector(3, health::good));
  EXPECT_EQ(read(""), "!damaged= b=second value c=before d=meanwhile e=meanwhile ");
}

TEST_F(SqliteDisk, CommitsGoOnDuringACopyWhichHasExactlyThoseBeforeIt) {
  path = folder.path() / "odd %41?#" / "test.db";
  const std::filesystem::path copy = folder.path() / "copy.db";
  const std::string large(9 << 20, 'x');  // more than the log holds before a checkpoint
  std::string order;
  run([&](disk& opened, const auto& done) {
    opened.commit({{action::put, "a", "before"}}, [](const outcome&) {});
    opened.copy_to(copy, [&, done](const outcome& given) {
      order += "copy ";
      EXPECT_EQ(given.state, health::good) << given.cause;
      done(given);
    });
    opened.commit({{action::put, "a", "after"}, {action::put, "b", large}},
                  [&](const outcome&) { order += "commit "; });
  });
  EXPECT_EQ(order, "commit copy ");
  EXPECT_TRUE(read("") == "a=after b=" + large + " ");
  path = copy;
  EXPECT_TRUE(read("") == "a=before ");
}

TEST_F(SqliteDisk, ACopyLeavesTheFileLocked) {
  struct flock wanted{.l_type = F_WRLCK};
  run([&](disk& opened, const auto& done) {
    opened.commit({{action::put, "a", "1"}}, [](const outcome&) {});
    opened.copy_to(folder.path() / "copy.db", [&, done](const outcome& given) {
      const io::unique_fd other(::open(path.c_str(), O_RDWR | O_CLOEXEC));
      ::fcntl(other.get(), F_OFD_GETLK, &wanted);
      done(given);
    });
  });
  EXPECT_EQ(wanted.l_pid, ::getpid());
}

TEST_F(SqliteDiskAfterACrash, AFlippedBitInTheLogIsReportedAsDamage) {
  for (const auto& [value, left] : {std::pair("first value", "!damaged= c= "),
                                    std::pair("second value", "!damaged= a=first value c= ")}) {
    SCOPED_TRACE(value);
    std::string flipped = log;
    flipped.at(flipped.find(value)) ^= 1;
    leave(flipped, count);
    EXPECT_EQ(commit({{action::put, "c", ""}}).state, health::damaged);
    EXPECT_EQ(commit({{action::put, "c", ""}}).state, health::good);
    EXPECT_EQ(read(""), left);
  }
}

TEST_F(SqliteDiskAfterACrash, ALogThatIsShortOrHasACorruptHeaderIsReportedAsDamage) {
  for (const std::string& remains : {std::string(), earlier_log, "?" + log.substr(1)}) {
    leave(remains, count);
    EXPECT_NE(read("", health::damaged).find("of the 2 commits"), std::string::npos);
  }
}

TEST_F(SqliteDiskAfterACrash, TheLossIsStillSeenIfAnotherCrashFollowsTheOpening) {
  leave(earlier_log, count);
  sqlite_file(path).verify();
  read("", health::damaged);
}

TEST_F(SqliteDiskAfterACrash, ACommitThatWasNeverConfirmedMayBeTornAnywhere) {
  for (std::size_t at = earlier_log.size(); at < log.size(); at += 4096) {
    std::string holed = log;
    holed[at] ^= 1;
    for (const std::string& torn : {log.substr(0, at), holed}) {
      leave(torn, earlier_count);
      EXPECT_EQ(read(""), "a=first value ") << at;
    }
  }
}

TEST_F(SqliteDiskAfterACrash, ACountThatIsOldOrTornIsNoLoss) {
  std::string raised = count;
  raised[1] ^= 1;
  for (const std::string& remains : {count, earlier_count, std::string(), std::string(count.size(), 0),
                                     raised, count.substr(0, 8) + earlier_count.substr(8)}) {
    leave(log, remains);
    EXPECT_EQ(read(""), "a=first value b=second value ");
  }
}

TEST_F(SqliteDisk, AFileFromBeforeCommitsWereCountedOpensWhole) {
  commit({{action::put, "a", "x"}});
  execute("DROP TABLE commits");
  std::filesystem::remove(path.string() + "-commits");
  EXPECT_EQ(commit({{action::put, "b", "y"}}).state, health::good);
  EXPECT_EQ(read(""), "a=x b=y ");
}

TEST_F(SqliteDisk, TheCommitsOfAFileThatIsSetAsideAreNotMissed) {
  commit({{action::put, "a", "x"}});
  sqlite_file(path).set_owner("another");
  EXPECT_EQ(read(""), "");
  EXPECT_EQ(read(""), "");
}

TEST_F(SqliteDisk, AFileOfGarbageIsSetAside) {
  commit({{action::put, "a", "x"}});
  util::write_file(path, std::string(20'000, 'g'));
  EXPECT_EQ(commit({{action::put, "b", "y"}}).state, health::damaged);
  EXPECT_EQ(commit({{action::put, "b", "y"}}).state, health::good);
  EXPECT_EQ(read(""), "b=y ");
}

TEST_F(SqliteDisk, EveryDamagedCopyIsKept) {
  commit({{action::put, "a", "x"}});
  for (const char filler : {'1', '2', '3'}) {
    util::write_file(path, std::string(20'000, filler));
    read("", health::damaged);
  }
  EXPECT_EQ(util::read_file(path.string() + ".damaged").back(), '1');
  EXPECT_EQ(util::read_file(path.string() + ".damaged.2").back(), '2');
  EXPECT_EQ(util::read_file(path.string() + ".damaged.3").back(), '3');
}

TEST_F(SqliteDisk, NoFlippedBitInTheHeaderOrTheSchemaLeavesItFailing) {
  commit({{action::put, "a", "x"}});
  const std::string sound = util::read_file(path);
  const std::size_t schema = sound.find("CREATE TABLE items");
  for (const auto& [first, end] : {std::pair<std::size_t, std::size_t>{16, 72}, {schema, schema + 58}}) {
    for (std::size_t at = first; at < end; ++at) {
      std::string bytes = sound;
      bytes[at] = static_cast<char>(bytes[at] ^ 4);
      std::filesystem::remove_all(path.parent_path());
      std::filesystem::create_directory(path.parent_path());
      std::ofstream(path) << bytes;
      const outcome result = commit({{action::put, "b", "y"}});
      EXPECT_NE(result.state, health::failed) << at << ": " << result.cause;
    }
  }
}

TEST_F(SqliteDisk, AnErrorThatIsNotCorruptionLeavesTheFileAlone) {
  commit({{action::put, "a", "x"}});
  execute("ALTER TABLE items RENAME TO elsewhere");
  EXPECT_NE(read("", health::failed).find("no such table"), std::string::npos);
  execute("ALTER TABLE elsewhere RENAME TO items");
  EXPECT_EQ(read(""), "a=x ");
}

TEST_F(SqliteDisk, ANewerFormatIsRefusedAndLeftAlone) {
  commit({{action::put, "a", "x"}});
  execute("PRAGMA user_version = 4; PRAGMA application_id = 4");
  EXPECT_NE(read("", health::failed).find("run the newer release"), std::string::npos);
  EXPECT_FALSE(exists(path.parent_path() / "test.db.damaged"));
}

TEST_F(SqliteDisk, AFolderThatCannotBeMadeFailsWithItsName) {
  util::write_file(path.parent_path(), "a file in the way");
  EXPECT_NE(read("", health::failed).find(path.parent_path().string()), std::string::npos);
}

}  // namespace
}  // namespace touchline::store
