# The nodes of a moved run wrote into the directory that replaced it

- **Found by:** A review of [the launcher's fix](launcher-of-replaced-directory.md), then reproduced on processes.
- **Symptom:** A run directory was moved while its supervisor was paused or dead, and a backup took its path. At its
  next scripted crash, a node continued from the backup's store, which lacked an accepted bundle. A supervisor that was
  still starting took over whichever directory it found.
- **Cause:** The supervisor and its children opened every file by the run's path.
- **Fix:** The supervisor opens the directory once, compares its inode with the one in its request, and all its
  processes use that descriptor. It ends them when the path leads elsewhere. Logs and errors name the present path.
- **Cost:** Two `stat` calls per poll of the supervisor.
- **Test:** `tests/cluster/test_replaced_directory.py`:
  `test_processes_of_a_moved_run_do_not_use_the_backup_in_its_path` and
  `test_starting_supervisor_leaves_a_replaced_directory_alone`.
